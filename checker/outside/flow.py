"""What the links and processors can carry from a stream's log to a reader, at one moment."""

import math
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from typing import TypeAlias

from .history import History, Reader, State, Volume
from .mesh import Stream, T

UNLIMITED = 1e12
"""The bytes a second of a link with no cap: far above any load, and small enough to add up."""
BATCHES_PER_CORE = 2000
UPKEEP = 0.001
FAN_OUT = 0.1
PLANNED = 0.9
CODED = 11 / 14
"""These five are the manual's."""

Hop: TypeAlias = tuple[str, str]
"""A link's direction, or with one node twice, that node's processor."""


@dataclass(frozen=True)
class Flow:
    round_trip: float
    fed: bool
    """Whether the live feed fits."""
    room: dict[bool, float]
    """The bytes a second that can be fetched, with the live feed on and off."""


def _max_flow(widths: dict[Hop, float], starts: list[str], end: str) -> float:
    """Edmonds and Karp's. Each node is a way in and a way out, with its processor between them."""
    left: dict[str, dict[str, float]] = defaultdict(dict)
    for (a, b), width in widths.items():
        left[a if a == b else f"{a} out"][f"{b} out" if a == b else b] = min(max(width, 0), UNLIMITED)
    left["the log"] = dict.fromkeys(starts, UNLIMITED)
    total, end = 0.0, f"{end} out"
    while True:
        came_from, queue = {"the log": ""}, deque(["the log"])
        while queue and end not in came_from:
            node = queue.popleft()
            found = [each for each, width in left[node].items() if width > 0 and each not in came_from]
            came_from |= dict.fromkeys(found, node)
            queue += found
        if end not in came_from:
            return total
        path = [(came_from[end], end)]
        while path[-1][0] != "the log":
            path.append((came_from[path[-1][0]], path[-1][0]))
        most = min(left[a][b] for a, b in path)
        for a, b in path:
            left[a][b] -= most
            left[b][a] = left[b].get(a, 0) + most
        total += most


class Router:
    """Works out one reader's flows."""

    def __init__(self, history: History, reader: Reader) -> None:
        self._history, self._reader = history, reader
        self._mean = Volume.of(history.batches).fetched / len(history.batches)
        self._load, self._beyond = cache(self._add_up), cache(self._search)
        self._links = cache(lambda node: len(history.neighbours(node)))

    def flow(self, stream: Stream, state: State) -> Flow | None:
        history, receiver = self._history, self._reader.receiver
        log = [node for node in stream.sources + stream.keepers if node in state.up]
        relays = {node for node in history.relays & state.up if state.errors.get(node, 0) <= T}
        hops = [(a, b) for a in [*log, *relays] for b in state.links[a] if b in relays or b == receiver]
        round_trips = dict.fromkeys(log, 0.0)
        for _ in range(len(relays) + 1):
            for a, b in hops:
                through = round_trips.get(a, math.inf) + history.link(a, b).round_trip
                round_trips[b] = min(round_trips.get(b, math.inf), through)
        if round_trips.get(receiver, math.inf) == math.inf:
            return None
        hops += [(node, node) for node in [*log, *relays, receiver]]

        def most(width: Callable[[Hop], float], starts: list[str]) -> float:
            return _max_flow({hop: width(hop) for hop in hops}, starts, receiver)

        feeds = most(lambda hop: self._feeds(hop, state), [node for node in log if node in stream.sources])
        room = {on: most(lambda hop: self._spare(hop, state, on), log) for on in (True, False)}  # noqa: B023
        return Flow(round_trips[receiver], feeds >= 1, room)

    def _limit(self, hop: Hop, state: State) -> float:
        """Batches a second for a processor, and bytes for a link."""
        if hop[0] == hop[1]:
            return BATCHES_PER_CORE * (state.cores.get(hop[0], math.inf) - UPKEEP * self._links(hop[0]))
        link = self._history.link(*hop)
        return link.capacity * (1 - link.loss)

    def _cost(self, hop: Hop, live: Volume) -> float:
        """Of the live feed, in the units of the hop's limit."""
        return live.batches * (1 + FAN_OUT * self._links(hop[0])) if hop[0] == hop[1] else live.live

    def _feeds(self, hop: Hop, state: State) -> float:
        """How many times the live feed fits."""
        live, _ = self._carried(hop, state, on=True)
        return PLANNED * self._limit(hop, state) / max(self._cost(hop, live), 1)

    def _spare(self, hop: Hop, state: State, on: bool) -> float:
        (live, late), limit = self._carried(hop, state, on), self._limit(hop, state)
        if hop[0] == hop[1]:
            return (limit - self._cost(hop, live) - late.batches) * self._mean
        return (limit - self._cost(hop, live)) * (CODED if state.errors.get(hop[0]) else 1) - late.fetched

    def _carried(self, hop: Hop, state: State, on: bool) -> tuple[Volume, Volume]:
        """What a hop has to carry first: the live feed, and older batches for others."""
        history, sender = self._history, hop[0]
        live = late = Volume()
        for stream in history.streams if self._limit(hop, state) < math.inf else []:
            logs = sender in stream.sources + stream.keepers
            if logs or sender in history.relays or sender == self._reader.receiver:
                sent, current, again = self._load(stream.name, state.second, self._beyond(hop))
                if (logs and sender == hop[1]) or (sender not in stream.keepers and (on or current)):
                    live += sent
                late += again
        return live, late

    def _search(self, hop: Hop) -> frozenset[str]:
        """The other receivers that a hop can lead to. To a second reader, its receiver's first is another."""
        history, reader = self._history, self._reader
        seen, frontier = set(hop), [hop[1]]
        while frontier:
            node = frontier.pop()
            if node in history.relays or (node == hop[0] and node != reader.receiver):
                frontier += history.neighbours(node) - seen
                seen |= history.neighbours(node)
        firsts = (each for each in history.readers if not each.second and each is not reader)
        return frozenset(each.receiver for each in firsts if each.receiver in seen)

    def _add_up(self, stream: str, second: int, others: frozenset[str]) -> tuple[Volume, bool, Volume]:
        """What was acknowledged, whether any of them got it live, and what they fetched that it had."""
        traffic, reader = self._history.traffic[stream, second], self._reader
        start = self._history.zero + second
        again = [
            batch
            for batch, takers in traffic.late.items()
            if not others.isdisjoint(takers) and (reader.second or reader.got.get(batch, math.inf) < start)
        ]
        return Volume.of(traffic.acked), not others.isdisjoint(traffic.current), Volume.of(again)
