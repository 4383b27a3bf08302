"""All that the rule of what is recoverable needs to know of a run, on any mesh."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from .conditions import LATE_MS
from .mesh import CORES, EDGES, RETENTION, UPLINKS, Stream
from .records import Line, only
from .run import Run
from .timeline import Spans

PROMPT = 3
"""A batch that came this soon after its acknowledgement is taken to have come live."""


class Batch(NamedTuple):
    acked: float
    stream: str
    seq: int
    size: int
    offered: float


@dataclass(frozen=True)
class Volume:
    batches: int = 0
    size: int = 0

    @staticmethod
    def of(batches: Collection[Batch]) -> "Volume":
        return Volume(len(batches), sum(batch.size for batch in batches))

    def __add__(self, other: "Volume") -> "Volume":
        return Volume(self.batches + other.batches, self.size + other.size)

    @property
    def fetched(self) -> float:
        """The bytes on a link, by the manual."""
        return 1.1 * self.size + 500 * self.batches

    @property
    def live(self) -> float:
        return 1.4 * self.size + 12_000 * self.batches


@dataclass(frozen=True)
class Link:
    capacity: float
    """In bytes a second."""
    loss: float
    round_trip: float


@dataclass(frozen=True)
class State:
    """The mesh from one time until the next state's, which is in the same second of the run or the next."""

    at: float
    second: int
    up: frozenset[str]
    links: dict[str, set[str]]
    """Each node's running neighbours, over links that work both ways."""
    errors: dict[str, int]
    """Each liar's rank."""
    cores: dict[str, float]
    """What each node could get, if that was limited."""


@dataclass
class Reader:
    name: str
    receiver: str
    got: dict[Batch, float]
    told: dict[Batch, float]
    """When it had notice of each loss."""
    pauses: Spans
    kills: list[float]
    """Of its receiver."""

    @property
    def second(self) -> bool:
        """Whether it reads beside its receiver's first reader, whom it may not slow."""
        return self.name != self.receiver


@dataclass
class Traffic:
    """One stream in one second."""

    acked: list[Batch] = field(default_factory=list)
    current: set[str] = field(default_factory=set)
    """The receivers that got some of those live."""
    late: dict[Batch, set[str]] = field(default_factory=lambda: defaultdict(set))
    """The older batches that were delivered, and to whom."""


@dataclass
class History:
    zero: float
    retention: float
    lives: dict[str, float]
    """How long each stream's batches are sure to be kept."""
    streams: list[Stream]
    relays: frozenset[str]
    links: dict[frozenset[str], Link]
    states: list[State]
    """The last holds for ever."""
    batches: list[Batch]
    """In order of their acknowledgement."""
    readers: list[Reader]

    def link(self, a: str, b: str) -> Link:
        return self.links[frozenset((a, b))]

    def neighbours(self, node: str) -> set[str]:
        return {end for ends in self.links if node in ends for end in ends} - {node}

    @cached_property
    def traffic(self) -> dict[tuple[str, int], Traffic]:
        """By stream and second. What second readers fetch is left out, as it may cost nobody else."""
        traffic: dict[tuple[str, int], Traffic] = defaultdict(Traffic)
        for batch in self.batches:
            traffic[batch.stream, math.floor(batch.acked - self.zero)].acked.append(batch)
        for reader in (reader for reader in self.readers if not reader.second):
            for batch, at in reader.got.items():
                if at - batch.acked <= PROMPT:
                    traffic[batch.stream, math.floor(batch.acked - self.zero)].current.add(reader.receiver)
                else:
                    traffic[batch.stream, math.floor(at - self.zero)].late[batch].add(reader.receiver)
        return traffic


def of(run: Run) -> History:
    mesh, wires = run.mesh, run.mesh.conditions
    round_trip = 2 * (wires.delay_ms + wires.jitter_ms + LATE_MS * (wires.late > 0)) / 1000
    links = {
        frozenset(ends): Link(mesh.capacity_mbit(*ends) * 1e6 / 8, wires.ruined, round_trip)
        for ends in mesh.links
    }
    # A request that was certainly not sent is offered again with other bytes.
    sizes = {request: line["size"] for request, line in run.published("offer")}
    numbers = {(request[0], seq): request for request, seq in run.numbers.items()}
    batches = {
        number: Batch(acked, *number, sizes.get(numbers[number], 0), run.offered_at.get(number, acked))
        for number, acked in run.acked_at.items()
    }
    names = [name for name in run.subscribers if name.removesuffix(".slow") in UPLINKS]
    readers = [_reader(run, name, batches) for name in names]
    relays = frozenset(CORES + EDGES)
    lives = {stream.name: run.life(stream) for stream in mesh.streams}
    acked = sorted(batches.values())
    return History(run.zero, RETENTION, lives, mesh.streams, relays, links, _states(run), acked, readers)


def _reader(run: Run, name: str, batches: dict[tuple[str, int], Batch]) -> Reader:
    receiver, lines = name.removesuffix(".slow"), run.subscribers[name]

    def times(numbers: Iterable[tuple[Line, int]]) -> dict[Batch, float]:
        known = ((batches.get((line["stream"], seq)), line["at"]) for line, seq in numbers)
        return {batch: at for batch, at in known if batch}

    got = times((line, line["seq"]) for line in only(lines, "batch"))
    gaps = [(gap, seq) for gap in only(lines, "gap") for seq in range(gap["first"], gap["next"])]
    got |= times(each for each in gaps if each[0]["cause"] == "PASSED")
    told = times(each for each in gaps if each[0]["cause"] != "PASSED")
    pauses = [(nap["at"], nap["until"]) for nap in only(lines, "nap")]
    if name != receiver:
        events = itertools.pairwise(only(lines, "batch", "gap", "state"))
        pauses = [(a["at"], b["since"]) for a, b in events if a["what"] == "batch"]
    stops = (line for line in only(run.log, "down") if line["node"] == receiver)
    kills = [line["at"] for line in stops if line["how"] not in ("pause", "backup")]
    return Reader(name, receiver, got, told, pauses, kills)


def _cores(sample: Line) -> float:
    """A node that waited for a processor could have had it for the share of that time that it ran, or else
    what it had and what stood idle."""
    if not sample["waited"]:
        return math.inf
    seconds = sample["at"] - sample["since"]
    return float(max(sample["ran"] / sample["waited"], (sample["ran"] + sample["idle"]) / seconds))


def _states(run: Run) -> list[State]:
    moments, seconds = run.timeline.moments, range(math.ceil(run.end - run.zero) + 1)
    cores: dict[int, dict[str, float]] = defaultdict(dict)
    for sample in only(run.log, "processor"):
        for second in range(round(sample["since"] - run.zero), round(sample["at"] - run.zero)):
            cores[second][sample["node"]] = _cores(sample)
    edges = [edge for lie in run.lies for edge in (lie.start, lie.end)]
    times = {moment.at - run.zero for moment in moments}.union(seconds, edges)
    states = []
    for time in sorted(times):
        moment = moments[bisect.bisect(moments, time, key=lambda each: each.at - run.zero) - 1]
        errors = {lie.relay: lie.rank for lie in run.lies if lie.start <= time < lie.end}
        second = math.floor(time)
        states.append(State(run.zero + time, second, moment.up, moment.links, errors, cores[second]))
    return states
