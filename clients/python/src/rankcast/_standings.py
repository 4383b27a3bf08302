"""How each stream stands: as the node said last, but silent once its lease has ended."""

import math
from collections import defaultdict
from dataclasses import dataclass

from . import rankcast_pb2 as pb

# A lease with less than this left is in doubt.
_WARNING_US = 300_000
# How long a doubt must last. A reader that was frozen finds its renewals in that time, and is handed
# nothing meanwhile. With the time to wake, it must stay within the 250 ms by which a state may be late.
_GRACE_US = 150_000


@dataclass(slots=True)
class _Standing:
    reported: pb.State | None = None
    told: pb.State | None = None
    lease: float = math.inf
    """When its lease ends. An older node gives none."""
    doubted: int | None = None

    def relied_on(self) -> float:
        """The lease's end, unless the reader already takes the stream for silent."""
        return math.inf if self.reported is None or self.told == pb.STATE_SILENT else self.lease

    def deadline(self) -> float:
        end = self.relied_on()
        return end - _WARNING_US if self.doubted is None else max(end, self.doubted + _GRACE_US)

    def tell(self, stream: str, state: pb.State | None) -> pb.Event:
        self.told, self.doubted = state, None
        return pb.Event(stream=stream, state=state)


class Standings:
    def __init__(self) -> None:
        self._streams: defaultdict[str, _Standing] = defaultdict(_Standing)
        self.calm_until = -math.inf
        """Before this time there is no doubt and no news, so a batch need not ask for either."""

    def report(self, stream: str, state: pb.State) -> None:
        self._streams[stream].reported, self.calm_until = state, -math.inf

    def renew(self, lease: pb.Lease) -> None:
        self._streams[lease.stream].lease, self.calm_until = lease.until_us, -math.inf

    def is_heard(self, stream: str, now: int) -> bool:
        """Whether the node has reported the stream's source as heard, under a lease that still runs."""
        standing = self._streams.get(stream, _Standing())
        return standing.reported not in (None, pb.STATE_SILENT) and now < standing.lease

    def doubt(self, now: int) -> bool:
        """Notes which leases are in doubt, and returns whether one newly is."""
        newly = False
        for standing in self._streams.values():
            if now + _WARNING_US < standing.relied_on():
                standing.doubted = None
            elif standing.doubted is None:
                standing.doubted, newly = now, True
        if not self.have_news():
            self.calm_until = self._first_end() - _WARNING_US
        return newly

    def lapse(self, now: int) -> pb.Event | None:
        """A silence that needs no word from the node."""
        for stream, standing in self._streams.items():
            if standing.doubted is not None and now >= standing.deadline():
                return standing.tell(stream, pb.STATE_SILENT)
        return None

    def have_news(self) -> bool:
        """Whether the node has said something that the reader has not been told."""
        return any(standing.reported != standing.told for standing in self._streams.values())

    def take_news(self, now: int) -> pb.Event | None:
        """The next such state, of those that are still true."""
        for stream, standing in self._streams.items():
            state = standing.reported
            if state != standing.told and (state == pb.STATE_SILENT or now < standing.lease):
                return standing.tell(stream, state)
        return None

    def are_silent(self) -> bool:
        """Whether the reader takes every stream for silent."""
        return {standing.told for standing in self._streams.values()} == {pb.STATE_SILENT}

    def hold(self, now: int) -> bool:
        """Whether every lease that the reader relies on still runs."""
        return now < self._first_end()

    def deadline(self) -> float:
        """When a doubt or a lapse is next due."""
        return min((standing.deadline() for standing in self._streams.values()), default=math.inf)

    def _first_end(self) -> float:
        return min((standing.relied_on() for standing in self._streams.values()), default=math.inf)
