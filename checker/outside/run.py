"""A run's records, read back and indexed for the rules."""

from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import TypeAlias

from . import schedule, starving
from .mesh import RETENTION, Mesh, Stream
from .records import Line, only, read
from .timeline import Timeline

Request: TypeAlias = tuple[str, str, int]
"""A stream, a publisher and its request number."""
Number: TypeAlias = tuple[str, int]
"""A stream and a batch's number in it."""

LAG = 0.25
"""The processor time that a recorder may need to note an event."""
SKEW = 0.25
"""Between the clocks of two hosts."""


@dataclass
class Run:
    mesh: Mesh
    log: list[Line]
    """What the hosts did."""
    publishers: dict[str, list[Line]]
    subscribers: dict[str, list[Line]]
    events: dict[str, list[Line]]
    confessions: dict[str, list[Line]]
    """Each liar's own account of the generations that it lied in."""
    starved: dict[str, list[Line]]
    """When each recorder went without a processor."""

    @staticmethod
    def load(folders: list[Path]) -> "Run":
        def files(pattern: str) -> list[Path]:
            return sorted(path for folder in folders for path in folder.glob(pattern))

        def named(kind: str) -> dict[str, list[Line]]:
            return {path.stem: read(path) for path in files(f"{kind}/*.jsonl")}

        confessions = {
            path.parent.name: [line | {"at": line["at_us"] / 1e6} for line in read(path) if "seq" in line]
            for path in files("nodes/*/seen.jsonl")
        }
        log = [line for lines in named("hosts").values() for line in lines]
        clients = named("publishers"), named("subscribers")
        return Run(Mesh.load(folders[0]), log, *clients, named("events"), confessions, named("starved"))

    @cached_property
    def zero(self) -> float:
        return float(next(only(self.log, "begin"))["zero"])

    @cached_property
    def end(self) -> float:
        return min(float(line["at"]) for line in only(self.log, "end"))

    @property
    def skew(self) -> float:
        return SKEW if len(self.mesh.hosts) > 1 else 0

    @cached_property
    def lies(self) -> list[schedule.Lie]:
        return schedule.lies(self.mesh)

    @cached_property
    def timeline(self) -> Timeline:
        return Timeline(self.mesh, [line for line in self.log if line["at"] < self.end], self.lies, self.zero)

    def life(self, stream: Stream) -> float:
        """How long a batch is owed. Past the retention time, some keeper must have kept its disk."""
        lost = {line["node"] for line in only(self.log, "down") if line["how"] in ("old", "empty")}
        return RETENTION if lost.issuperset(stream.keepers) else stream.kept

    def published(self, what: str) -> list[tuple[Request, Line]]:
        return [
            ((name.split(".")[0], name.split(".")[1], line["request"]), line)
            for name, lines in self.publishers.items()
            for line in only(lines, what)
        ]

    @cached_property
    def batches(self) -> list[tuple[str, Request, Line]]:
        """Every delivery, with its subscriber."""
        return [
            (name, (line["stream"], line["publisher"], line["request"]), line)
            for name, lines in self.subscribers.items()
            for line in only(lines, "batch")
        ]

    @cached_property
    def numbers(self) -> dict[Request, int]:
        """By its acknowledgement where that gave one, and otherwise by a delivery."""
        delivered = {request: line["seq"] for _, request, line in self.batches}
        return delivered | {request: ack["seq"] for request, ack in self.published("ack") if ack["seq"]}

    @cached_property
    def offered_at(self) -> dict[Number, float]:
        """When each batch was first offered. Its source cannot have taken it sooner."""
        return self._first_times("offer")

    @cached_property
    def acked_at(self) -> dict[Number, float]:
        """When each batch's publisher heard. Its source cannot have taken it later."""
        return self._first_times("ack")

    def _first_times(self, what: str) -> dict[Number, float]:
        lines = reversed(self.published(what))
        return {(key[0], self.numbers[key]): line["at"] for key, line in lines if key in self.numbers}

    def surely_after(self, subscriber: str, call: Line, moment: float) -> bool:
        """Whether a subscriber's call returned after a moment, however late its recorder noted that."""
        moment += self.skew
        if call["at"] <= moment or call["since"] > moment:
            return bool(call["since"] > moment)
        waits = self.starved.get(self.subscribers[subscriber][0]["recorder"], [])
        return bool(call["at"] - moment - starving.between(waits, moment, call["at"]) > LAG)

    def when(self, at: float) -> str:
        return f"{at - self.zero:.2f} s"
