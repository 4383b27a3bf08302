"""The rules on what operators learn of links. Each yields its breaches."""

import itertools
import math
from collections.abc import Iterator

from .mesh import DECLARED_LOSS, MONITORS, UPLINKS
from .naming import delays
from .records import Line, only
from .run import Run
from .timeline import Moment

OUTAGE = 5
"""A link that is cut for this long must be reported."""


def _at_monitors(run: Run, what: str) -> list[Line]:
    return [line for monitor in MONITORS for line in only(run.events[monitor], what)]


def _corrupts(run: Run) -> bool:
    return bool(run.mesh.conditions.flipped or run.mesh.conditions.damaged)


def cuts_reported(run: Run) -> Iterator[str]:
    """A monitor hears of each link that stays dead, while one of its ends can tell it."""
    reports = [line for line in _at_monitors(run, "bad_link") if line["event"]["kind"] == "down"]
    for a, b in run.mesh.links:

        def dead(now: Moment, a: str = a, b: str = b) -> bool:
            witnesses = (end for end in (a, b) if not now.reach(end).isdisjoint(MONITORS))
            return b not in now.links.get(a, ()) and any(witnesses)

        for start, end in run.timeline.spans(dead):
            times = (line["at"] for line in reports if line["event"]["link"] == f"{a}--{b}")
            # A link that failed a moment before may still stand as reported.
            if end - start > OUTAGE and not any(start - 64 < at < start + OUTAGE for at in times):
                yield f"no monitor heard that {a}--{b} was dead from {run.when(start)} to {run.when(end)}"


def conditions_reported(run: Run) -> Iterator[str]:
    """A monitor hears of loss and damage on each link that surely carries traffic: a receiver's only one."""
    reported = {(line["event"]["link"], line["event"]["kind"]) for line in _at_monitors(run, "bad_link")}
    owed = {"lossy": run.mesh.conditions.loss >= 2 * DECLARED_LOSS, "corrupting": _corrupts(run)}
    links = [f"{uplinks[0]}--{receiver}" for receiver, uplinks in UPLINKS.items() if len(uplinks) == 1]
    for link, kind in itertools.product(links, filter(owed.get, owed)):
        if (link, kind) not in reported:
            yield f"no monitor heard that {link} was {kind}"


def links_blamed_truly(run: Run) -> Iterator[str]:
    """False packets come only from a liar, and damaged ones only over links that damage."""
    began = {lie.relay: run.zero + lie.start - run.skew for lie in run.lies}
    for node, lines in run.events.items():
        for line in only(lines, "bad_link"):
            (sender, hearer), kind = line["event"]["ends"], line["event"]["kind"]
            honest = line["at"] < began.get(sender, math.inf)
            if {"false_packets": honest, "corrupting": not _corrupts(run)}.get(kind):
                yield f"{node} reported {kind} from {sender} to {hearer} at {run.when(line['at'])}"


def entry_links_true(run: Run) -> Iterator[str]:
    """Each set of entry links has one that a lie crossed, and monitors get one for each liar within t."""
    crossed = {
        relay: {link for lie in lies for link in lie["links"]} for relay, lies in run.confessions.items()
    }
    for node, lines in run.events.items():
        for line in only(lines, "entry_links"):
            if all(links.isdisjoint(line["event"]["links"]) for links in crossed.values()):
                yield f"{node} traced errors to {line['event']['links']} at {run.when(line['at'])}"
    traced = {link for line in _at_monitors(run, "entry_links") for link in line["event"]["links"]}
    for relay in delays(run):
        if traced.isdisjoint(crossed[relay]):
            yield f"no monitor learned of a link that the errors of {relay} entered on"
