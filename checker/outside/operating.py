"""The rules on alarms, signed progress, disks and memory. Each yields its breaches."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import replace

from .delivery import SLACK
from .hearing import PATIENCE
from .mesh import BESIDE_A_BATCH, MONITORS, RETENTION, UPLINKS
from .records import only
from .run import Run
from .schedule import NAP
from .states import SILENT_AFTER
from .timeline import Moment, Spans, covers

ALARM_AFTER = 4
STORE = 500 * 10**6
"""The default `store_mb`."""
MEMORY = STORE + (20 + 32 + 64 + 48 + 128 + 2 * 48) * 2**20
"""The manual's limits together: the store, idle, sockets, frames, messages, requests and evidence."""
POSSIBLE_ALARMS = {
    *("not_connected", "falling_behind", "unserved", "cannot_commit", "fenced"),
    *("keeper_merging", "disk_torn", "disk_refilled", "socket_buffer"),
}
"""Those that a run's faults, or its machine, can give cause for."""


def _cut_off(run: Run, receiver: str, speakers: list[str]) -> Spans:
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


def alarms_raised(run: Run) -> Iterator[str]:
    """A running receiver that hears neither a source nor a keeper says so in its own log."""
    for receiver, stream in itertools.product(UPLINKS, run.mesh.streams):
        alarms = only(run.events[receiver], "alarm")
        times = [line["at"] for line in alarms if line["event"]["kind"] == "not_connected"]
        running = run.timeline.spans(lambda now: receiver in now.up)  # noqa: B023
        for start, end in _cut_off(run, receiver, stream.sources + stream.keepers):
            due = start + SILENT_AFTER + ALARM_AFTER + 2 * SLACK
            owed = due < min(end, run.end) and covers(running, start, due)
            # An alarm from an outage just before may still stand.
            if owed and not any(start - RETENTION < at < due for at in times):
                yield f"{receiver} raised no alarm, though cut off from {run.when(start)} to {run.when(end)}"


def _damaged(run: Run, keeper: str, at: float) -> bool:
    """Whether it runs on an old log that a power cut can have caught before the copy reached the disk."""
    copied = restored = damaged = copy_damaged = False
    for line in sorted(only(run.log, "down"), key=lambda line: line["at"]):
        match line["how"] if line["node"] == keeper and line["at"] < at else None:
            case "backup":
                copied, copy_damaged = True, damaged
            case "old":
                restored, damaged = copied, copy_damaged
            case "empty":
                restored = damaged = False
            case "power":
                damaged, copy_damaged = damaged or restored, copied
    return damaged


def alarms_true(run: Run) -> Iterator[str]:
    """No alarm sends an operator after a fault that did not happen, such as a damaged or diverged log."""
    for node, lines in run.events.items():
        for line in only(lines, "alarm"):
            kind = line["event"]["kind"]
            if kind not in POSSIBLE_ALARMS and not (
                kind == "disk_damaged" and _damaged(run, node, line["at"])
            ):
                yield f"{node} raised an alarm without cause at {run.when(line['at'])}: {line['event']}"


def expiry_reported(run: Run) -> Iterator[str]:
    """A receiver logs every batch that it gave a notice for, unless it is stopped before it can."""
    for receiver in UPLINKS:
        logged = [line["event"] for line in only(run.events[receiver], "expired")]
        running = run.timeline.spans(lambda now: receiver in now.up)  # noqa: B023
        for gap in (gap for gap in only(run.subscribers[receiver], "gap") if gap["cause"] != "PASSED"):
            own = (event for event in logged if event["stream"] == gap["stream"])
            told = {seq for event in own for seq in range(event["first"], event["last"] + 1)}
            if not told.issuperset(range(gap["first"], gap["next"])) and covers(
                running, gap["at"] - NAP - SLACK, gap["at"] + 2 * SLACK
            ):
                yield f"{receiver} logged no expiry at {run.when(gap['at'])}, for {gap}"


def progress_holds(run: Run) -> Iterator[str]:
    """Each monitor ends with every receiver's signed word, and all of it verifies offline."""
    for monitor in MONITORS:
        checks = [line for line in only(run.log, "progress") if line["node"] == monitor]
        for check in (check for check in checks if not check["holds"]):
            yield f"the progress at {monitor} does not verify: {check['said']}"
        for receiver in sorted(UPLINKS.keys() - {name for check in checks for name in check["by"]}):
            yield f"{monitor} ends with no signed progress from {receiver}"


def disk_bounded(run: Run) -> Iterator[str]:
    """A keeper fits the room that the manual asks for, however often its sources restart."""
    for stream in run.mesh.streams:
        publishers = sum(name.startswith(f"{stream.name}.") for name in run.publishers)
        offers = (line for request, line in run.published("offer") if request[0] == stream.name)
        written = sum(line["size"] + BESIDE_A_BATCH for line in offers)
        # No run fills the default bound, so a log that keeps more is held to what was written.
        room = min(stream.room(publishers), replace(stream, keeps=False).room(publishers) + written)
        for line in (line for line in only(run.log, "disk") if line["node"] in stream.keepers):
            if line["bytes"] > room:
                yield f"{line['node']} held {line['bytes']} B at {run.when(line['at'])}, with room for {room}"


def memory_bounded(run: Run) -> Iterator[str]:
    """No backlog grows past the limits that the manual gives a node's queues and store."""
    for line in only(run.log, "memory"):
        if line["bytes"] > MEMORY:
            yield f"{line['node']} had {line['bytes']} B resident by {run.when(line['at'])}"
