"""One `Subscribe` call, read ahead so that states come first."""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterator

from . import rankcast_pb2 as pb
from ._endpoint import Connection

_CLOCK_INTERVAL = 5
_WINDOW_BYTES = 4 << 20
_EVENT_BYTES = 256
# Nothing is handed out while the states are older than this, beyond the time that a reply takes.
_FRESH_US = 250_000
_LONGEST_TRIP_US = 1_000_000


def clock_us() -> int:
    return time.monotonic_ns() // 1000


class Intake:
    def __init__(self, connection: Connection, first: pb.SubscribeRequest) -> None:
        self._notices: dict[tuple[str, str], pb.Event] = {}
        self._unread: deque[pb.Event] = deque()
        self._read = 0
        self._untold_bytes = 0
        # When it asked for newer states, until they have come.
        self._asked = 0
        self._as_of: int | None = None
        self._trip = _LONGEST_TRIP_US
        self._cue = threading.Event()
        self._closed = False
        self._replies = connection.stream("Subscribe", self._requests(first), pb.SubscribeReply)

    def next(self, all_live: Callable[[], bool]) -> pb.Event:
        """The next beginning or state, or else the next batch or gap."""
        while True:
            now = clock_us()
            if self._notices or self._unread:
                # Only a request tells the node that the reader is late: no earlier reply will do.
                if self._as_of is None or self._as_of >= max(self._asked, now - self._trip - _FRESH_US):
                    self._asked = 0
                    return self._pop()
                if self._asked <= self._as_of:
                    if self._asked:
                        # Even the answer was too old. If the next is too, the way has grown slower.
                        self._trip = now - self._as_of
                    self._asked = now
                    self._tell()
            elif self._untold_bytes and not all_live():
                self._tell()
            self._sort(next(self._replies))

    def close(self) -> None:
        self._closed = True
        self._cue.set()

    def _requests(self, request: pb.SubscribeRequest) -> Iterator[pb.SubscribeRequest]:
        request.window_bytes = _WINDOW_BYTES
        while not self._closed:
            request.clock_us, request.read = clock_us(), self._read
            yield request
            self._cue.wait(_CLOCK_INTERVAL)
            self._cue.clear()
            request = pb.SubscribeRequest()

    def _pop(self) -> pb.Event:
        if self._notices:
            return self._notices.pop(next(iter(self._notices)))
        event = self._unread.popleft()
        self._read += 1
        self._untold_bytes += _EVENT_BYTES + len(event.batch.payload)
        if self._untold_bytes >= _WINDOW_BYTES // 4:
            self._tell()
        return event

    def _tell(self) -> None:
        self._untold_bytes = 0
        self._cue.set()

    def _sort(self, reply: pb.SubscribeReply) -> None:
        # A node that knows no windows does not say when its states held.
        if reply.HasField("as_of_us"):
            self._as_of = reply.as_of_us
            self._trip = min(self._trip, max(0, clock_us() - reply.as_of_us))
        for event in reply.events:
            match event.WhichOneof("kind"):
                case "begin" | "state" as kind:
                    self._notices[event.stream, kind] = event
                case _:
                    self._unread.append(event)
