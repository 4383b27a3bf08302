"""A subscription that outlives its connections.

A signal's handler may raise at any call. So none comes between a cursor's move past an event and that event's
being kept, nor between its release and the caller.
"""

import math
import weakref
from collections.abc import Iterable
from typing import Self

from ._clock import clock_us
from ._cursor import Cursor, aged
from ._endpoint import Endpoint, Owner, Rotation
from ._events import Batch, Event, Start
from ._reading import Reading
from ._threads import Cue


class Subscriber:
    """Iterates over the events of streams, in order, with no repeat and no silent skip.

    It reports a stream as silent 3.5 s after the source was last heard, even if its receiver cannot.
    When it loses its receiver it reports each stream as silent, then resumes from its own position
    at whichever listed receiver answers. A stream that stays silent tries the other receivers, and one
    that is deleted is silent. States go ahead of the batches that are unread.

    It raises only for a cause that retrying cannot cure. After any exception it can be read again, and
    only `close` ends the iteration.
    """

    def __init__(
        self, receivers: Iterable[Endpoint], starts: Iterable[Start], *, headers: bool = False
    ) -> None:
        # `headers` is off by default, as the receiver has checked each batch, and a header adds bytes to
        # each. Turn it on for an archive that a third party can check later. The gain was not measured, and
        # has no journal entry.
        cursors = [Cursor(start) for start in starts]
        if len({cursor.start.stream for cursor in cursors}) < len(cursors):
            raise ValueError("give each stream one start")
        self._owner = Owner()
        self._closed = False
        self._changed = Cue()
        # An event on its way out, which an exception may leave here, and when it was looked for.
        self._kept: Event | None = None
        self._kept_at = 0
        # One, until a silent stream goes its own way.
        self._readings = [Reading(Rotation(receivers), cursors, headers, self._changed)]
        # A program that is ending has no threads to close them with, and no need to.
        weakref.finalize(self, _close, self._readings).atexit = False

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        self._owner.check_threads()
        while True:
            with self._changed.lock:
                if self._closed:
                    # A signal's handler may have closed it within a poll, which then opened a call.
                    self.close()
                    raise StopIteration
                now = clock_us()
                if isinstance(self._kept, Batch):
                    self._kept = aged(self._kept, (now - self._kept_at) / 1e6)
                self._kept_at = now
                # A notice of any stream goes before a batch.
                if not self._kept and len(self._readings) > 1:
                    self._poll(False)
                if not self._kept:
                    self._poll(True)
                due = 0.0 if self._kept else min(reading.deadline() for reading in self._readings)
            event, self._kept = self._kept, None
            if event:
                return event
            self._changed.take(None if due == math.inf else (due - clock_us()) / 1e6)

    def close(self) -> None:
        """Ends the iteration. Any thread may call it."""
        if not self._owner.has_threads():
            return
        with self._changed.lock:
            self._closed = True
            _close(self._readings)
            self._changed.give()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _poll(self, batches: bool) -> None:
        for reading in self._readings:
            if event := reading.poll(batches, self._readings.append):
                self._kept = event
                # It goes last next time, so that a busy one starves no other.
                self._readings.sort(key=lambda other: other is reading)
                return


def _close(readings: list[Reading]) -> None:
    for reading in readings:
        reading.close()
