"""The faults and lies that a seed stands for. Times are seconds after the load begins."""

import itertools
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Literal, TypeAlias

from .mesh import CORES, EDGES, MONITORS, RETENTION, Mesh, Stream, T

Kind: TypeAlias = Literal["intact", "old", "empty", "pause", "cut", "takeover"]
"""The first three are kills, named for the disk that the node comes back with."""
KILLS: tuple[Kind, ...] = ("intact", "old", "empty")

WITHIN_T = ["flip-bit", "error", "error", "coefficients", "false-bytes", "error", "incomplete-trail"]
SEALED = {"false-bytes", "incomplete-trail"}
"""These leave no proof. Only the node that gets them knows who lied."""

CALM = 4
"""The first lies meet no fault, so that every run tests the naming deadline."""
NAP = 3
"""How long one subscriber stops reading for, now and then."""
VICTIM = "sub-1"
"""Its only uplink is the first liar."""


@dataclass(frozen=True)
class Fault:
    kind: Kind
    node: str
    start: float
    end: float
    wires: frozenset[tuple[str, str]] = frozenset()
    """For a cut, each sender and the node that no longer hears it."""


@dataclass(frozen=True)
class Lie:
    relay: str
    kind: str
    rank: int
    start: float
    end: float

    @property
    def within_t(self) -> bool:
        return self.rank <= T

    @property
    def provable(self) -> bool:
        return self.kind not in SEALED


def lies(mesh: Mesh) -> list[Lie]:
    """Two liars whose ranks sum to t, one upstream of the other, and for a while a third above t."""
    rng, end = random.Random(f"lies {mesh.seed}"), mesh.duration
    rank = rng.randint(1, T - 1)
    above, above_rank = rng.choice([("error", T + 1), ("error", 40), ("forge", 40), ("replay", 40)])
    return [
        Lie("edge-1", WITHIN_T[mesh.seed % len(WITHIN_T)], rank, 1, end),
        Lie("core-1", "error", T - rank, end * 0.6, end),
        Lie("edge-2", above, above_rank, 2, 2 + min(6, end * 0.2)),
    ]


class _Draw:
    """Draws one lane of faults, each after the last has ended."""

    def __init__(self, mesh: Mesh, lane: str) -> None:
        self.mesh, self.rng = mesh, random.Random(f"{lane} {mesh.seed}")
        self.start = self.end = float(CALM)

    def lane(self, turns: list[Callable[[], list[Fault]]]) -> Iterator[Fault]:
        """Takes every turn once before any is repeated."""
        self.rng.shuffle(turns)
        for turn in itertools.cycle(turns):
            self.start = self.end + self.rng.uniform(0.5, 4)
            self.end = self.start + self.rng.choice([0.1, 0.5, 1, 2, 3, 7]) * self.rng.uniform(0.8, 1.2)
            if self.end > self.mesh.duration:
                return
            yield from turn()

    def hit(self, how: str, node: str) -> list[Fault]:
        out = frozenset((node, other) for other in self.mesh.neighbours(node))
        into = frozenset((other, node) for _, other in out)
        one = frozenset([self.rng.choice(sorted(out | into))])
        if wires := {"mute": out, "deaf": into, "isolate": out | into, "wire": one}.get(how):
            return [Fault("cut", node, self.start, self.end, wires)]
        kinds: dict[str, Kind] = {kind: kind for kind in (*KILLS, "pause", "takeover")}
        return [Fault(kinds[how], node, self.start, self.end)]

    def each(self, ways: list[str], nodes: list[str]) -> list[Callable[[], list[Fault]]]:
        def turn(how: str) -> Callable[[], list[Fault]]:
            return lambda: self.hit(how, self.rng.choice(nodes))

        return [turn(how) for how in ways]


GENTLE = ["intact", "pause", "mute", "deaf", "isolate", "wire"]
ANY = [*GENTLE, "old", "empty"]


def _troubled(mesh: Mesh) -> Stream:
    """The other stream's sources are left alone, for its batches to expire as early as they may."""
    return mesh.streams[1 - mesh.seed // 2 % 2]


def _log_faults(mesh: Mesh, stream: Stream) -> Iterator[Fault]:
    draw = _Draw(mesh, stream.name)
    # The promise covers the loss of a minority of the disks.
    losers = draw.rng.sample(stream.keepers, stream.keeper_count // 2)
    sources = list(stream.sources)

    def several(how: str, nodes: list[str]) -> list[Fault]:
        return [fault for node in nodes for fault in draw.hit(how, node)]

    def takeover() -> list[Fault]:
        sources.reverse()
        return draw.hit(draw.rng.choice(GENTLE), sources[1]) + draw.hit("takeover", sources[0])

    turns = [*draw.each(GENTLE, stream.keepers), *draw.each(["old", "empty"], losers)]
    if stream == _troubled(mesh):
        turns += [
            lambda: draw.hit(draw.rng.choice(KILLS), sources[0]),
            lambda: draw.hit(draw.rng.choice(GENTLE[1:]), sources[0]),
            lambda: draw.hit("empty", sources[0]) + several(draw.rng.choice(["old", "empty"]), losers),
            lambda: several("intact", stream.sources + stream.keepers),
            lambda: several(draw.rng.choice(GENTLE), stream.keepers[1:]),
            takeover,
        ]
    return draw.lane(turns)


def _long_outages(mesh: Mesh) -> Iterator[Fault]:
    """One receiver returns just inside the 30 s, and one after its batches have expired."""
    draw = _Draw(mesh, "outages")
    for length, node in [(28, "sub-5"), (RETENTION + 8, "sub-6")]:
        if CALM + length < mesh.duration:
            draw.start = draw.rng.uniform(CALM, mesh.duration - length)
            draw.end = draw.start + length
            yield from draw.hit(draw.rng.choice(["isolate", "deaf", "pause", "empty"]), node)


def _both_ends_stall(mesh: Mesh) -> Iterator[Fault]:
    """A stream's sources die, and receivers are paused just before they would say that it is silent."""
    length = 7.5
    if CALM + length < mesh.duration:
        death = random.Random(f"both ends {mesh.seed}").uniform(CALM, mesh.duration - length)
        for source in _troubled(mesh).sources:
            yield Fault("intact", source, death, death + length)
        for receiver, after in [("sub-3", 2.4), ("sub-4", 3.2), ("sub-5", 2.8)]:
            yield Fault("pause", receiver, death + after, death + length - 0.5)


def faults(mesh: Mesh) -> list[Fault]:
    drawn = [fault for stream in mesh.streams for fault in _log_faults(mesh, stream)]
    for nodes in CORES, EDGES, ["sub-1", "sub-2", "sub-3", "sub-4"], MONITORS:
        draw = _Draw(mesh, nodes[0])
        drawn += draw.lane(draw.each(ANY, nodes))
    return [*drawn, *_long_outages(mesh), *_both_ends_stall(mesh)]
