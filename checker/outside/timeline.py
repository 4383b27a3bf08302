"""Who could reach whom, and when, by the hosts' own account of the faults."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import TypeAlias

from .mesh import Mesh
from .records import Line, only
from .schedule import Lie

Spans: TypeAlias = list[tuple[float, float]]


@dataclass(frozen=True)
class Moment:
    at: float
    up: frozenset[str]
    links: dict[str, set[str]]
    """Each node's running neighbours, over links that work both ways."""
    forwarding: frozenset[str]
    wires: frozenset[tuple[str, str]]
    """Each sender, and a node that does not hear it."""

    def reach(self, node: str) -> set[str]:
        """Those that it has a path to, through relays that forward."""
        reached: set[str] = set()
        frontier = [node]
        while frontier:
            found = self.links.get(frontier.pop(), set()) - reached
            reached |= found
            frontier += found & self.forwarding
        return reached


class Timeline:
    """A relay that lies above t still passes heartbeats on, so `sound` asks for paths without one."""

    def __init__(self, mesh: Mesh, log: list[Line], lies: Iterable[Lie], zero: float) -> None:
        changes = [*only(log, "up", "down", "cuts")]
        for lie in (lie for lie in lies if not lie.within_t):
            changes.append({"at": zero + lie.start, "what": "lying", "node": lie.relay})
            changes.append({"at": zero + lie.end, "what": "honest", "node": lie.relay})
        relays = frozenset(name for name, role in mesh.roles.items() if role == "relay")
        up: set[str] = set()
        lying: set[str] = set()
        cuts: dict[int, list[list[str]]] = {}
        self._moments: dict[bool, list[Moment]] = {False: [], True: []}
        for change in sorted(changes, key=lambda line: line["at"]):
            if change["what"] == "cuts":
                cuts[change["host"]] = change["wires"]
            else:
                effects = {"up": up.add, "down": up.discard, "lying": lying.add, "honest": lying.discard}
                effects[change["what"]](change["node"])
            wires = frozenset((a, b) for each in cuts.values() for a, b in each)
            cut = {frozenset(wire) for wire in wires}
            links: dict[str, set[str]] = {node: set() for node in up}
            for a, b in mesh.links:
                if {a, b} <= up and frozenset((a, b)) not in cut:
                    links[a].add(b)
                    links[b].add(a)
            for sound, forwarding in (False, relays), (True, relays - lying):
                self._moments[sound].append(Moment(change["at"], frozenset(up), links, forwarding, wires))

    @property
    def moments(self) -> list[Moment]:
        return self._moments[True]

    def spans(self, holds: Callable[[Moment], object], *, sound: bool = True) -> Spans:
        """The longest stretches of time in which something holds. The last may never end."""
        spans: Spans = []
        since = None
        for moment in self._moments[sound]:
            if holds(moment):
                since = moment.at if since is None else since
            elif since is not None:
                spans.append((since, moment.at))
                since = None
        return spans if since is None else [*spans, (since, math.inf)]


def covers(spans: Spans, start: float, end: float) -> bool:
    return any(first <= start and end <= last for first, last in spans)
