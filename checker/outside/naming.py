"""The rules on what becomes of lies. Each yields its breaches."""

import itertools
import math
from collections import Counter
from collections.abc import Iterator

from .mesh import DECLARED_LOSS, MONITORS, UPLINKS
from .records import Line, only
from .run import Run
from .timeline import Moment, covers

GENERATIONS = 20
DEADLINE = 5
HANDSHAKE = 0.1
"""A node with no session knocks this often."""
KNOWN_FOR = 1
"""How long a relay knows a flight. It drops what comes later, so an error in that reaches no receiver."""


def _namings(run: Run) -> Iterator[tuple[str, Line]]:
    for node, lines in run.events.items():
        for line in only(lines, "named"):
            yield node, line


def _began(run: Run) -> dict[str, float]:
    """A liar is honest until its first lie. Its own account is written a moment after the lie is sent."""
    return {lie.relay: run.zero + lie.start - 0.1 for lie in run.lies if run.confessions.get(lie.relay)}


def honest_never_named(run: Run) -> Iterator[str]:
    began = _began(run)
    for node, line in _namings(run):
        if line["at"] < began.get(line["event"]["relay"], math.inf):
            yield f"{node} named {line['event']['relay']} at {run.when(line['at'])}"
    for status in only(run.log, "status"):
        for relay in {entry["relay"] for entry in status["named"]} - began.keys():
            yield f"the status of {status['node']} names {relay}"


def monitors_name_on_proof(run: Run) -> Iterator[str]:
    for node, line in _namings(run):
        if node in MONITORS and not line["event"].get("proof"):
            yield f"{node} named {line['event']['relay']} without a proof at {run.when(line['at'])}"
    for status in only(run.log, "status"):
        for entry in (entry for entry in status["named"] if not entry.get("proof")):
            yield f"the status of {status['node']} names {entry['relay']} without a proof"


def suspects_only_liars(run: Run) -> Iterator[str]:
    """No node here accuses falsely, so the sender on a suspected link has lied."""
    began = _began(run)
    for node, lines in run.events.items():
        for line in only(lines, "suspected"):
            if line["at"] < began.get(line["event"]["ends"][0], math.inf):
                yield f"{node} suspected {line['event']['link']} at {run.when(line['at'])}"
    for status in only(run.log, "status"):
        for entry in (entry for entry in status["suspected"] if entry["ends"][0] not in began):
            yield f"the status of {status['node']} suspects {entry['link']}"


def _gave_up(run: Run, relay: str, neighbour: str, at: float) -> bool:
    """Whether the liar had just woken, and the neighbour had meanwhile ended their session. Nobody can open
    what it sends until it has another."""
    stops = run.timeline.spans(lambda now: relay not in now.up)
    downs = (line for line in only(run.events[neighbour], "bad_link") if line["event"]["kind"] == "down")
    ended = [line["at"] for line in downs if relay in line["event"]["ends"]]
    return any(abs(at - woke) < HANDSHAKE and start <= end <= at for start, woke in stops for end in ended)


def _twentieth_lie(run: Run, relay: str) -> float | None:
    """Counts lies to a receiver, or to an uplink that still had that batch to pass on to it, if the receiver
    had a path to a monitor for the next second."""

    def heard(neighbour: str, receiver: str, now: Moment) -> bool:
        reach = now.reach(receiver)
        fed = neighbour in now.links.get(relay, ()) and neighbour in {receiver, *now.links.get(receiver, ())}
        return fed and not reach.isdisjoint(MONITORS)

    spans = {
        (neighbour, receiver): run.timeline.spans(lambda now: heard(neighbour, receiver, now))  # noqa: B023
        for neighbour, receiver in itertools.product(run.mesh.neighbours(relay), UPLINKS)
    }
    delivered = {(name, line["stream"], line["seq"]): line["at"] for name, _, line in run.batches}

    def reaches(lie: Line, neighbour: str, receiver: str) -> bool:
        over = delivered.get((receiver, lie["stream"], lie["seq"]), math.inf) + KNOWN_FOR + run.skew
        onward = neighbour == receiver or lie["at"] < over
        path = covers(spans[neighbour, receiver], lie["at"], lie["at"] + 1)
        return onward and path and not _gave_up(run, relay, neighbour, lie["at"])

    generations = set()
    for lie in run.confessions.get(relay, []):
        if any(reaches(lie, *pair) for pair in itertools.product(lie["to"], UPLINKS)):
            generations.add((lie["stream"], lie["seq"]))
            if len(generations) == GENERATIONS:
                return float(lie["at"])
    return None


def delays(run: Run) -> dict[str, float]:
    """For each liar within t that spoiled 20 generations, the time from the 20th to a monitor's naming it.
    For lies that leave no proof, it ends once a victim has named it and a monitor suspects their link."""
    times: list[tuple[str, float]] = []
    unprovable = {lie.relay for lie in run.lies if not lie.provable}
    for node, line in _namings(run):
        relay = line["event"]["relay"]
        if node in MONITORS:
            times.append((relay, line["at"]))
        elif relay in unprovable:
            shown = (it for monitor in MONITORS for it in only(run.events[monitor], "suspected"))
            times += [
                (relay, max(line["at"], it["at"])) for it in shown if it["event"]["ends"] == [relay, node]
            ]
    named = dict(sorted(times, key=lambda each: -each[1]))
    twentieth = {lie.relay: _twentieth_lie(run, lie.relay) for lie in run.lies if lie.within_t}
    return {relay: named.get(relay, math.inf) - at for relay, at in twentieth.items() if at is not None}


def named_in_time(run: Run) -> Iterator[str]:
    for relay, delay in delays(run).items():
        if delay > DEADLINE:
            yield f"{relay} was named {delay:.2f} s after its {GENERATIONS}th spoiled generation"


def proofs_hold(run: Run) -> Iterator[str]:
    """In the end every monitor has each proof, whatever became of its disk, and it verifies offline."""
    proved = {
        line["event"]["relay"]
        for node, line in _namings(run)
        if node in MONITORS and line["event"].get("proof")
    }
    for monitor in MONITORS:
        proofs = [proof for proof in only(run.log, "proof") if proof["node"] == monitor]
        for proof in (proof for proof in proofs if not proof["holds"]):
            yield f"{proof['file']} at {monitor} does not verify: {proof['said']}"
        for relay in sorted(proved):
            if not any(relay in proof["file"] and relay in proof["said"] for proof in proofs):
                yield f"{monitor} ends with no proof against {relay}"


def refusals_reported(run: Run) -> Iterator[str]:
    """A receiver whose only uplink lies above t has to say that it refused."""
    for lie in (lie for lie in run.lies if not lie.within_t):
        for receiver in (receiver for receiver, uplinks in UPLINKS.items() if uplinks == [lie.relay]):
            told = {line["seq"] for line in run.confessions.get(lie.relay, []) if receiver in line["to"]}
            if len(told) >= GENERATIONS and not any(only(run.events[receiver], "refused")):
                yield f"{receiver} met errors above t in {len(told)} generations, and reported no refusal"


def decoded_within_t(run: Run) -> Iterator[str]:
    """Errors within t are corrected by decoding. They are not refused, nor left to repair."""
    bounded = run.zero + max(lie.end for lie in run.lies if not lie.within_t) + run.skew
    for node, lines in run.events.items():
        for line in only(lines, "refused"):
            number = line["event"]["stream"], line["event"]["seq"]
            if run.offered_at.get(number, -math.inf) > bounded:
                yield f"{node} refused {number} at {run.when(line['at'])}, when errors were within t"
    # These were read before the first fault. Loss that no plan has spares for yet also needs repair.
    for line in only(run.log, "counters") if run.mesh.conditions.loss <= DECLARED_LOSS else []:
        counted: Counter[str] = Counter(line["counters"])
        own = (it for it in only(run.log, "processor") if it["node"] == line["node"])
        calm = [it for it in own if run.zero <= it["since"] and it["at"] <= line["at"]]
        # One that fell behind for want of a processor also fetches what it was never sent.
        overloaded = counted["fell_behind"] and sum(it["waited"] - it["idle"] for it in calm) > 0
        repaired = counted["short"] + counted["refused"] if overloaded else counted["repaired"]
        if repaired >= GENERATIONS and repaired > (corrected := counted["corrected"]):
            yield f"{line['node']} repaired {repaired} batches behind a liar, and corrected {corrected}"
