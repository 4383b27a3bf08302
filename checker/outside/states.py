"""The rules on how subscribers are told that a stream stands. Each yields its breaches."""

import itertools
import math
from collections.abc import Iterator

from .delivery import SLACK
from .mesh import UPLINKS, Stream
from .records import Line, only
from .run import Run
from .timeline import Moment, Spans

SILENT_AFTER = 3.5
BEHIND_AFTER = 1
PATIENCE = 3
"""How long a relay goes on sending to a receiver that it cannot hear."""
SETTLED = 4
"""Time for links to come up, and for a fresh head to be fetched."""


def _lasting(run: Run) -> Iterator[tuple[str, Stream, str, list[Line]]]:
    """Each stream of each subscriber that reads all through a run, with its receiver and its lines."""
    for (name, lines), stream in itertools.product(run.subscribers.items(), run.mesh.streams):
        if lines[0]["lasting"]:
            own = [line for line in lines if line.get("stream", stream.name) == stream.name]
            yield name, stream, lines[0]["receiver"], own


def _with_states(lines: list[Line]) -> Iterator[tuple[str | None, Line]]:
    """Each line, with the state that its reader then believed. One that starts again believes none."""
    state = None
    for line in lines:
        if line["what"] in ("asked", "state"):
            state = line.get("state")
        yield state, line


def cut_off(run: Run, receiver: str, speakers: list[str]) -> Spans:
    """When no uplink can pass on these nodes' word, or those that can have given the receiver up."""

    def deaf(now: Moment) -> bool:
        senders = (uplink for uplink in UPLINKS[receiver] if (uplink, receiver) not in now.wires)
        return receiver not in now.up or all(now.reach(each).isdisjoint(speakers) for each in senders)

    unheard = run.timeline.spans(lambda now: now.reach(receiver).isdisjoint(speakers), sound=False)
    spans = []
    for start, end in unheard:
        deafness = (first for first, last in run.timeline.spans(deaf, sound=False) if start < last)
        spans.append((min(start + PATIENCE, next(deafness, math.inf)), end))
    return spans


def falls_silent(run: Run) -> Iterator[str]:
    """A subscriber that cannot hear any source says so, before any batch that it has yet to read."""
    for name, stream, receiver, lines in _lasting(run):
        believed = [*_with_states(lines)]
        for start, end in cut_off(run, receiver, stream.sources):
            due = start + SILENT_AFTER + 2 * SLACK
            wakes = [nap["until"] + SLACK for nap in only(lines, "nap") if nap["at"] <= due]
            awake = max([due, *wakes])
            before = [state for state, line in believed if line["at"] <= awake < end][-1:]
            during = [state for state, line in believed if due < line["at"] < end - SLACK]
            recording = not any(start < line["at"] < end + SLACK for line in only(lines, "asked"))
            if recording and (wrong := {"LIVE", "BEHIND"}.intersection(before + during)):
                yield f"{name} called {stream.name} {min(wrong)}, though cut off since {run.when(start)}"


def live_is_current(run: Run) -> Iterator[str]:
    """A live reader has heard of all but the last 3.5 s, and has not waited over a second for any of it."""
    for name, stream, _, lines in _lasting(run):
        following = None
        for state, line in _with_states(lines):
            acked = run.acked_at.get((stream.name, following or 0), math.inf)
            overdue = line["at"] - acked > SILENT_AFTER + BEHIND_AFTER + 2 * SLACK
            if state == "LIVE" and overdue and line["what"] in ("state", "batch", "gap"):
                yield f"{name} was live at {run.when(line['at'])}, {line['at'] - acked:.2f} s behind: {line}"
            following = line["seq"] + 1 if line["what"] == "batch" else line.get("next", following)


def live_again(run: Run) -> Iterator[str]:
    """Once the faults are over, a subscriber that has read everything is told that it is live."""
    calm = max(line["at"] for line in only(run.log, "up", "cuts") if line["at"] < run.end)
    for name, stream, _, lines in _lasting(run):
        last = max([calm, *(line["at"] for line in only(lines, "batch", "gap", "nap"))])
        state = [state for state, line in _with_states(lines) if line["at"] < run.end][-1]
        if name in UPLINKS and last + SETTLED < run.end and state != "LIVE":
            yield f"{name} ends with {stream.name} {state}, with nothing to read since {run.when(last)}"
