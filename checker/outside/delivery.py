"""The rules on what publishers and subscribers are told. Each yields its breaches."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from . import starving
from .mesh import RETENTION, Stream
from .records import Line, only
from .run import Request, Run
from .timeline import Spans, Timeline, covers

PROMISED = 30
SLACK = 0.5
"""Between an event and a recorder's note of its time, clocks of different hosts included."""
STALL = 8


def exact(run: Run) -> Iterator[str]:
    offers = {(request, line["hash"], line["valid_for"]) for request, line in run.published("offer")}
    acked = {request: line["hash"] for request, line in run.published("ack")}
    for name, request, batch in run.batches:
        offered = (request, batch["hash"], batch["valid_for"]) in offers
        if not offered or acked.get(request, batch["hash"]) != batch["hash"]:
            yield f"{name} got {request} as number {batch['seq']}, and it is not what was sent"


def one_number(run: Run) -> Iterator[str]:
    """Requests and numbers pair off one to one, the same for every client."""
    pairs = {(request, batch["seq"]) for _, request, batch in run.batches}
    pairs |= {(request, ack["seq"]) for request, ack in run.published("ack") if ack["seq"]}
    holders = {(request[0], seq): request for request, seq in pairs}
    for request, seq in sorted(pairs):
        if run.numbers[request] != seq:
            yield f"{request} has the numbers {seq} and {run.numbers[request]}"
        if holders[request[0], seq] != request:
            yield f"{request} and {holders[request[0], seq]} both have the number {seq}"


def send_order(run: Run) -> Iterator[str]:
    for (first, a), (second, b) in itertools.pairwise(sorted(run.numbers.items())):
        if first[:2] == second[:2] and a > b:
            yield f"{first} has the number {a}, and {second} the lower number {b}"


def in_order(run: Run) -> Iterator[str]:
    for name, lines in run.subscribers.items():
        expected: dict[str, int] = {}
        for line in only(lines, "begin", "batch", "gap"):
            stream, first = (
                line["stream"],
                line[{"begin": "next", "batch": "seq", "gap": "first"}[line["what"]]],
            )
            if expected.get(stream, first if line["what"] == "begin" else None) != first:
                yield f"{name} expected {expected.get(stream)} of {stream}, and got {line}"
            expected[stream] = line.get("next", first + 1)
        last: dict[str, str] = {}
        for line in only(lines, "batch", "gap", "unvouched"):
            if line["what"] == "unvouched" and last.get(line["stream"]) == "batch":
                yield f"{name} resumed with a batch's history, and got {line}"
            last[line["stream"]] = line["what"]


def not_sent(run: Run) -> Iterator[str]:
    refused = {(request, line["hash"]) for request, line in run.published("not_sent")}
    # A one-byte batch can be drawn twice.
    refused -= {(request, line["hash"]) for request, line in run.published("ack")}
    for name, request, batch in run.batches:
        if (request, batch["hash"]) in refused:
            yield f"{name} got {request}, which its publisher was told was not sent"


def remembered(run: Run) -> Iterator[str]:
    """A publisher that opens again is told of all that it has had acknowledged."""
    for name, lines in run.publishers.items():
        highest = 0
        for line in only(lines, "ack", "opened"):
            if line["what"] == "ack":
                highest = max(highest, line["request"])
            elif line["last_request"] < highest:
                yield f"{name} had {highest} acknowledged, and then opened at {line['last_request']}"


def needs_majority(run: Run) -> Iterator[str]:
    """Nothing is both offered and acknowledged while most of its keepers are surely stopped."""
    changes = [line | {"at": line["since"]} for line in only(run.log, "up")]
    changes += [line | {"at": line["until"]} for line in only(run.log, "down")]
    timeline = Timeline(run.mesh, changes, [], run.zero)
    for stream in run.mesh.streams:
        keepers = set(stream.keepers)
        halts = timeline.spans(lambda now: len(now.up & keepers) <= len(keepers) // 2)  # noqa: B023
        for number, acked in run.acked_at.items():
            if number[0] == stream.name and covers(
                halts, run.offered_at[number] - run.skew, acked + run.skew
            ):
                yield f"{number} was acknowledged at {run.when(acked)}, with no majority of keepers"


def headers_hold(run: Run) -> Iterator[str]:
    """A batch's signed header vouches offline for its bytes, and for no others."""
    for check in only(run.log, "verified"):
        if not check["holds"] or check["altered_holds"]:
            yield f"{check['file']} {'verifies when altered' if check['holds'] else 'does not verify'}"


def early_expiry(run: Run) -> Iterator[str]:
    lives = {stream.name: run.life(stream) for stream in run.mesh.streams}
    for name, lines in run.subscribers.items():
        for gap in only(lines, "gap"):
            if run.mesh.commands and gap["cause"] == "PASSED":
                continue
            # No run restarts a log, and no number is left unused, so the gap's newest batch is known.
            offered = run.offered_at.get((gap["stream"], gap["next"] - 1))
            early = offered and gap["at"] - offered < lives[gap["stream"]]
            if gap["cause"] != "EXPIRED" or gap["first"] == gap["next"] or early:
                yield f"{name} was told at {run.when(gap['at'])} of {gap}"


def starts(run: Run) -> Iterator[str]:
    """`oldest` reaches back as far as is promised, and `now` is a moment between asking and being told."""
    reach = {stream.name: PROMISED + run.life(stream) - RETENTION for stream in run.mesh.streams}
    for name, lines in run.subscribers.items():
        asked = lines[0]
        for begin in {line["stream"]: line for line in reversed([*only(lines, "begin")])}.values():
            skipped, first = (begin["stream"], begin["next"] - 1), (begin["stream"], begin["next"])
            if asked["start"] == "oldest":
                wrong = run.acked_at.get(skipped, -math.inf) > begin["at"] - reach[begin["stream"]]
            else:
                wrong = run.acked_at.get(first, run.end) < asked["at"] - SLACK
                wrong |= run.offered_at.get(skipped, -math.inf) > begin["at"] + SLACK
            if wrong:
                yield f"{name} asked for {asked['start']} at {run.when(asked['at'])}, and began at {first}"


def _calls(run: Run) -> dict[Request, Line]:
    """The latest call that can have sent each request: the first to be acknowledged, or else the last."""
    offered = {request: line["at"] for request, line in run.published("offer")}
    doubts = {
        request: line for request, line in run.published("unknown") if line["called"] >= offered[request]
    }
    return doubts | dict(reversed(run.published("ack")))


def true_age(run: Run) -> Iterator[str]:
    """Age runs from the publisher's call. The recorder makes it as soon as it can run after `called`."""
    called = {}
    for request, call in _calls(run).items():
        waits = run.starved.get(f"{request[0]}.{request[1]}", [])
        called[request] = call["called"] + starving.between(waits, call["called"], call["returned"])
    for name, request, batch in run.batches:
        born, age, valid_for = called.get(request, math.inf), batch["age"], batch["valid_for"]
        if age is not None and run.surely_after(name, batch, born + age):
            yield f"{name} got a batch {batch['at'] - born:.3f} s after its publisher's call, as {batch}"
        if batch["stale"] != (valid_for is not None and (age is None or age > valid_for)):
            yield f"{name} got a batch whose staleness does not follow from its age: {batch}"


def _writable(run: Run, stream: Stream) -> Spans:
    """Both sources have every keeper, so whichever is the writer can commit."""
    keepers = set(stream.keepers)
    return run.timeline.spans(
        lambda now: all(
            keepers - {node} <= now.links.get(node, set()) for node in [*stream.sources, *keepers]
        )
    )


def goes_on(run: Run) -> Iterator[str]:
    """Once a stream's nodes are back, it acknowledges again, and in the end it leaves nothing in doubt."""
    acks = defaultdict(list)
    for request, ack in run.published("ack"):
        acks[request[0]].append(ack["at"])
    for stream in run.mesh.streams:
        # Batches that are acknowledged after the load has ended were waiting all along.
        last = max([run.zero + run.mesh.duration, *acks[stream.name]])
        for start, end in _writable(run, stream):
            start, end = max(start, run.zero), min(end, last)
            times = [start, *sorted(at for at in acks[stream.name] if start < at < end), end]
            for a, b in itertools.pairwise(times):
                if b - a > STALL:
                    yield f"{stream.name} acknowledged nothing from {run.when(a)} to {run.when(b)}"
    for name, lines in run.publishers.items():
        if not any(only(lines, "done")):
            yield f"{name} never finished"


def no_failure(run: Run) -> Iterator[str]:
    for crash in only(run.log, "crashed"):
        yield f"{crash['node']} ended by itself at {run.when(crash['at'])}, with status {crash['status']}"
    for name, lines in (run.publishers | run.subscribers).items():
        for failure in only(lines, "failed"):
            yield f"the client {name} failed at {run.when(failure['at'])}: {failure['reason']}"
