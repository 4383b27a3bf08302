"""One `Subscribe` call, read ahead so that states come first."""

import logging
from collections import deque
from collections.abc import Callable, Iterator
from itertools import chain

from . import rankcast_pb2 as pb
from ._clock import INTERVAL_US, clock_us
from ._endpoint import Connection
from ._errors import Unavailable
from ._standings import Standings
from ._threads import Cue, launch, start_thread

_WINDOW_BYTES = 4 << 20
_EVENT_BYTES = 256
# Nothing is handed out while the states are older than this, beyond the time that a reply takes.
_FRESH_US = 250_000
_LONGEST_TRIP_US = 1_000_000
# A shorter stop of the clock is within what ages may be off by.
_LEAST_STOP_US = 100_000

_log = logging.getLogger("rankcast")


class Intake:
    """Its caller holds the lock of `changed`, which is given when something has come."""

    def __init__(self, changed: Cue) -> None:
        self.replied = 0
        """All that the node had to say until then has come. On a slow line that is long ago."""
        self.left: list[str] = []
        """The streams that are now read elsewhere. The node is told, but some of their events still come."""
        self._beginnings: deque[pb.Event] = deque()
        self._standings = Standings()
        self._unread: deque[pb.Event] = deque()
        self._read = 0
        self._untold_bytes = 0
        # When it asked for newer states, until they have come.
        self._asked = 0
        # Whether the line is slow: earlier replies still came long after it asked, and none was prompt since.
        self._queued = False
        self._as_of: int | None = None
        self._trip = _LONGEST_TRIP_US
        self._cue = Cue()
        self._closed = False
        self._failure: Exception | None = None
        self._changed = changed
        self._drained = Cue()
        self._unwanted = Cue()

    def start(self, connect: Callable[[], Connection], first: pb.SubscribeRequest) -> None:
        """Makes the call on another thread, where no signal's exception can leave it half made.

        It does not wait, or a reader with a short alarm would be interrupted here every time.
        """
        launch("intake", lambda: self._receive(connect, first), self._fail)

    def poll(self, batches: bool, all_live: Callable[[], bool]) -> pb.Event | None:
        """The next beginning or state, or else if `batches`, the next batch or gap. It never waits."""
        now = clock_us()
        calm = now < self._standings.calm_until and not self._beginnings
        if calm and batches and self._unread and self._is_fresh(now):
            return self._take()
        if self._standings.doubt(now):
            # A newer reading of the clock may be all that the lease lacks.
            self._tell()
        if silence := self._standings.lapse(now):
            return silence
        held_up = self._unread or self._beginnings or self._standings.have_news()
        if held_up and self._is_fresh(now) and (event := self._pop(batches, now)):
            return event
        # On a slow line the answer is behind a whole window. No state can be worse than a silence, so a
        # reader that has been told of one on every stream need not wait for it.
        waits = self._beginnings or (batches and self._unread)
        if waits and self._queued and not self._failure and self._standings.are_silent():
            return self._beginnings.popleft() if self._beginnings else self._take()
        if self._untold_bytes and not self._unread and not all_live():
            self._tell()
        if self._failure and (batches or not self._unread):
            raise self._failure
        if self._as_of is None and not self._unread:
            self._drained.give()
        return None

    def deadline(self) -> float:
        """When to poll again, even if nothing comes."""
        return self._standings.deadline()

    def holds(self, stream: str) -> bool:
        """Whether any event of this stream waits to be handed out, or news of its state that is true."""
        waiting = chain(self._beginnings, self._unread)
        return self._standings.is_heard(stream, clock_us()) or any(it.stream == stream for it in waiting)

    def close(self) -> None:
        self._closed = True
        self._unwanted.give()
        self._cue.give()
        self._drained.give()

    def _is_fresh(self, now: int) -> bool:
        """Whether the states are recent. If not, it asks for newer ones."""
        # Only a request tells the node that the reader is late: no earlier reply will do.
        if self._as_of is None or self._as_of >= max(self._asked, now - self._trip - _FRESH_US):
            self._asked = 0
            return True
        if self._asked <= self._as_of:
            if self._asked:
                # Even the answer was too old. If the next is too, the way has grown slower.
                self._trip = now - self._as_of
            self._asked = now
            self._tell()
        return False

    def _requests(self, request: pb.SubscribeRequest) -> Iterator[pb.SubscribeRequest]:
        request.window_bytes, request.leases = _WINDOW_BYTES, True
        while not self._closed:
            request.clock_us, request.read = clock_us(), self._read
            yield request
            self._cue.take(INTERVAL_US / 1e6)
            request = pb.SubscribeRequest(leave=self.left)

    def _pop(self, batches: bool, now: int) -> pb.Event | None:
        if self._beginnings:
            return self._beginnings.popleft()
        if news := self._standings.take_news(now):
            return news
        return self._take() if batches and self._unread and self._standings.hold(now) else None

    def _take(self) -> pb.Event:
        event = self._unread.popleft()
        self._read += 1
        self._untold_bytes += _EVENT_BYTES + len(event.batch.payload)
        if self._untold_bytes >= _WINDOW_BYTES // 4:
            self._tell()
        return event

    def _tell(self) -> None:
        self._untold_bytes = 0
        self._cue.give()

    def _receive(self, connect: Callable[[], Connection], first: pb.SubscribeRequest) -> None:
        """gRPC cannot wait for a reply with a timeout, and a lease may end meanwhile."""
        try:
            connection = connect()
            start_thread("close", lambda: self._disconnect(connection))
            for reply in connection.stream("Subscribe", self._requests(first), pb.SubscribeReply):
                with self._changed.lock:
                    self._sort(reply)
                    self._changed.give()
                    self._drained.take(0)
                    # A node that knows no windows would send without end.
                    full = self._as_of is None and self._unread and not self._closed
                if full:
                    self._drained.take()
        except Exception as failure:
            self._fail(failure)

    def _fail(self, failure: Exception) -> None:
        with self._changed.lock:
            self._failure = failure
            self._changed.give()

    def _disconnect(self, connection: Connection) -> None:
        """Not in `close`, as it may wait for the thread that receives, and that for the caller's lock."""
        self._unwanted.take()
        connection.close()

    def _sort(self, reply: pb.SubscribeReply) -> None:
        # A node that knows no windows does not say when its states held.
        if reply.HasField("as_of_us"):
            now = clock_us()
            # The ages of what is unread would leave out the stop. A new call gets true ones.
            if reply.as_of_us > now + _LEAST_STOP_US:
                self._unread.clear()
                raise Unavailable("this machine's clock has stood still")
            self._trip = min(self._trip, max(0, now - reply.as_of_us))
            self._queued |= reply.as_of_us < self._asked <= now - _LONGEST_TRIP_US
            self._queued &= now > reply.as_of_us + _LONGEST_TRIP_US
            # A reply that nobody asked for does not know how long the unread have waited.
            if self._asked or not self._unread:
                self._as_of = reply.as_of_us
        self.replied = reply.as_of_us or clock_us()
        for stream in reply.missing:
            _log.warning("the receiver does not take %s, so it is silent; was it deleted or renamed?", stream)
        for lease in reply.leases:
            self._standings.renew(lease)
        for event in reply.events:
            match event.WhichOneof("kind"):
                case "state":
                    self._standings.report(event.stream, event.state)
                case "begin":
                    self._beginnings.append(event)
                case _:
                    self._unread.append(event)
