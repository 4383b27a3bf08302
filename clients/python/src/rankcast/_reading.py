"""Some of a subscriber's streams, read in one call at one receiver after another.

A receiver that is cut off still answers, and looks like one whose source is dead. So a silent stream tries
the other receivers in turn. If other streams are heard, it does so in a call of its own, and they stay.
"""

import logging
from collections import deque
from collections.abc import Callable

from . import rankcast_pb2 as pb
from ._clock import clock_us
from ._cursor import Cursor
from ._endpoint import Rotation
from ._errors import Refused, Unavailable, unexpected
from ._events import Event, State
from ._intake import Intake
from ._threads import Cue

# How long a receiver may bring nothing of a silent stream before the next is tried: enough to fetch a batch
# from the keepers of a dead source, and a small part of the usual retention time.
_STAY_US = 5_000_000

_log = logging.getLogger("rankcast")


class Reading:
    """Its caller holds the lock of `changed`, which is given when something has come."""

    def __init__(self, receivers: Rotation, cursors: list[Cursor], headers: bool, changed: Cue) -> None:
        self._receivers = receivers
        self._cursors = {cursor.start.stream: cursor for cursor in cursors}
        self._headers = headers
        self._changed = changed
        # With several streams, once a receiver has shown that none is misspelt, a deletion must not end it.
        self._several, self._accepted = len(cursors) > 1, False
        # How many receivers have turned it away in a row. One may only have missed a topology.
        self._refusals = 0
        self._warned = False
        self._intake: Intake | None = None
        self._open_at = 0.0
        self._notices: deque[Event] = deque()
        # Whether the call is to be given up, since an exception may have come between an event's taking and
        # the move past it.
        self._interrupted = False

    def poll(self, batches: bool, adopt: Callable[["Reading"], None]) -> Event | None:
        """The next notice, or else if `batches`, the next batch or gap. It never waits."""
        if self._interrupted:
            self._lose("an exception interrupted the reading")
        if self._notices:
            return self._notice()
        try:
            if not self._all_heard():
                self._move_on(adopt)
                now = clock_us()
                self._silence([it for it in self._cursors.values() if it.silent_from(now) <= now])
            return self._notice() if self._notices else self._read(batches)
        except Unavailable as error:
            self._lose(error)
            # This one may take it when it is back, unless nothing shows that any would.
            if self._accepted:
                self._refusals = 0
        except Refused as error:
            if self._refusals >= self._receivers.others or (self._intake and self._intake.replied):
                self._silence([it for it in self._cursors.values() if it.state])
                self.close()
                raise
            self._refusals += 1
            self._go_to_next()
            if not self._warned:
                self._warned = True
                _log.warning("%s; trying the next receiver", error)
        except BaseException:
            # Any call here could be cut short by a second signal.
            self._interrupted = True
            raise
        return self._notice() if self._notices else None

    def deadline(self) -> float:
        """When to poll again, even if nothing comes."""
        now = clock_us()
        call = self._intake.deadline() if self._intake else self._open_at
        return min([call, *(cursor.silent_from(now) for cursor in self._cursors.values())])

    def close(self) -> None:
        if intake := self._intake:
            if intake.replied:
                self._accepted, self._refusals, self._warned = True, 0, False
            intake.close()
            self._intake = None

    def _notice(self) -> Event:
        # An exception could come between `popleft` and its caller.
        notice = self._notices[0]
        del self._notices[0]
        return notice

    def _read(self, batches: bool) -> Event | None:
        if not self._intake:
            if clock_us() < self._open_at:
                return None
            first = pb.SubscribeRequest(
                starts=[cursor.ask() for cursor in self._cursors.values()],
                headers=self._headers,
                wait_for_missing=self._several and self._accepted,
            )
            self._intake = Intake(self._changed)
            self._intake.start(self._receivers.connect, first)
        intake = self._intake
        while event := intake.poll(batches, self._all_live):
            self._receivers.served()
            if cursor := self._cursors.get(event.stream):
                if news := cursor.advance(event):
                    return news
            elif event.stream not in intake.left:
                raise unexpected("a stream that was not asked for")
        return None

    def _all_live(self) -> bool:
        return all(cursor.state is State.LIVE for cursor in self._cursors.values())

    def _all_heard(self) -> bool:
        return all(cursor.state in (State.LIVE, State.BEHIND) for cursor in self._cursors.values())

    def _move_on(self, adopt: Callable[["Reading"], None]) -> None:
        """Sends a stream on to the next receiver, if this one has said for long enough that it has none."""
        intake = self._intake
        if not intake or not self._receivers.others:
            return
        silent = {stream: it for stream, it in self._cursors.items() if it.state is State.SILENT}
        due = [stream for stream, it in silent.items() if intake.replied >= it.stirred + _STAY_US]
        dry = [stream for stream in silent if due and not intake.holds(stream)]
        stream = next((stream for stream in due if stream in dry), None)
        if stream and len(dry) == len(self._cursors):
            self._go_to_next()
        elif stream:
            split = Reading(self._receivers.copy(), [silent[stream]], self._headers, self._changed)
            split._several = split._accepted = True
            split._go_to_next()
            intake.left.append(stream)
            del self._cursors[stream]
            adopt(split)

    def _go_to_next(self) -> None:
        self._open_at = clock_us() + self._receivers.failed() * 1e6
        self.close()

    def _lose(self, cause: Exception | str) -> None:
        # First, as the leases go with the call, and nothing else would end `live`.
        is_news = self._silence(list(self._cursors.values()))
        self._go_to_next()
        self._interrupted = False
        if is_news:
            _log.warning("%s; trying again", cause)

    def _silence(self, cursors: list[Cursor]) -> bool:
        before = len(self._notices)
        for cursor in cursors:
            if change := cursor.enter(State.SILENT):
                self._notices.append(change)
        return len(self._notices) > before
