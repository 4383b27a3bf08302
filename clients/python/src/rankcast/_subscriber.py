"""A subscription that outlives its connections."""

import math
import threading
import weakref
from collections.abc import Iterable
from typing import Self

from ._clock import clock_us
from ._cursor import Cursor
from ._endpoint import Endpoint, Owner, Rotation
from ._events import Event, Start
from ._reading import Reading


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
        cursors = [Cursor(start) for start in starts]
        if len({cursor.start.stream for cursor in cursors}) < len(cursors):
            raise ValueError("give each stream one start")
        self._owner = Owner()
        self._closed = False
        self._changed = threading.Condition()
        # One, until a silent stream goes its own way.
        self._readings = [Reading(Rotation(receivers), cursors, headers, self._changed)]
        # A program that is ending has no threads to close them with, and no need to.
        weakref.finalize(self, _close, self._readings).atexit = False

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        self._owner.check()
        with self._changed:
            while not self._closed:
                # A notice of any stream goes before a batch.
                if event := (len(self._readings) > 1 and self._poll(False)) or self._poll(True):
                    return event
                due = min(reading.deadline() for reading in self._readings)
                # A signal's handler may have closed it meanwhile.
                if not self._closed:
                    self._changed.wait(None if due == math.inf else (due - clock_us()) / 1e6)
            self.close()
        raise StopIteration

    def close(self) -> None:
        """Ends the iteration. Any thread may call it."""
        if self._owner.is_parent():
            return
        with self._changed:
            self._closed = True
            _close(self._readings)
            self._changed.notify_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _poll(self, batches: bool) -> Event | None:
        for reading in self._readings:
            if event := reading.poll(batches, self._readings.append):
                # It goes last next time, so that a busy one starves no other.
                self._readings.sort(key=lambda other: other is reading)
                return event
        return None


def _close(readings: list[Reading]) -> None:
    for reading in readings:
        reading.close()
