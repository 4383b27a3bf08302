"""A subscription that outlives its connections."""

import logging
import threading
from collections.abc import Iterable, Iterator
from typing import Self

from . import rankcast_pb2 as pb
from ._clock import clock_us
from ._endpoint import Connection, Endpoint, Rotation
from ._errors import Unavailable, unexpected
from ._events import Batch, Begin, Event, Gap, GapCause, Now, Oldest, Position, Start, State, StateChange
from ._intake import Intake

_STATES = {pb.STATE_LIVE: State.LIVE, pb.STATE_BEHIND: State.BEHIND}
_CAUSES = {pb.Gap.CAUSE_EXPIRED: GapCause.EXPIRED, pb.Gap.CAUSE_LOG_RESTARTED: GapCause.LOG_RESTARTED}

_log = logging.getLogger("rankcast")


class Subscriber:
    """Iterates over the events of streams, in order, with no repeat and no silent skip.

    It reports a stream as silent 3.5 s after the source was last heard, even if its receiver cannot.
    When it loses its receiver it reports each stream as silent, then resumes from its own position
    at whichever listed receiver answers. It raises only for a cause that retrying cannot cure.
    States go ahead of the batches that are unread.
    """

    def __init__(
        self, receivers: Iterable[Endpoint], starts: Iterable[Start], *, headers: bool = False
    ) -> None:
        starts = list(starts)
        self._starts = {start.stream: start for start in starts}
        if len(self._starts) < len(starts):
            raise ValueError("give each stream one start")
        self._receivers = Rotation(receivers)
        self._headers = headers
        self._begun: set[str] = set()
        self._states: dict[str, State] = {}
        self._closed = threading.Event()
        self._lock = threading.RLock()
        self._connection: Connection | None = None
        self._events = self._run()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        if self._closed.is_set():
            raise StopIteration
        return next(self._events)

    def close(self) -> None:
        """Ends the iteration. Any thread may call it."""
        with self._lock:
            self._closed.set()
            if self._connection:
                self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _run(self) -> Iterator[Event]:
        while True:
            try:
                yield from self._read()
            except Unavailable as error:
                for stream in self._starts:
                    if not self._closed.is_set() and (change := self._enter(stream, State.SILENT)):
                        _log.warning("%s; trying again", error)
                        yield change
            if self._closed.wait(self._receivers.failed()):
                return

    def _read(self) -> Iterator[Event]:
        starts = [_start(start) for start in self._starts.values()]
        with self._lock:
            if self._closed.is_set():
                return
            self._connection = connection = self._receivers.connect()
            intake = Intake(connection, pb.SubscribeRequest(starts=starts, headers=self._headers))
        try:
            while True:
                event = intake.next(self._all_live)
                self._receivers.served()
                if news := self._advance(event):
                    yield news
        finally:
            intake.close()
            with self._lock:
                connection.close()

    def _all_live(self) -> bool:
        return all(self._states.get(stream) is State.LIVE for stream in self._starts)

    def _advance(self, event: pb.Event) -> Event | None:
        """Moves past an event, and returns it if it is news."""
        stream = event.stream
        news: Begin | Batch | Gap
        match event.WhichOneof("kind"), self._starts.get(stream):
            case "state", _:
                return self._enter(stream, _STATES.get(event.state, State.SILENT))
            case "begin", Position(next=seq) if seq == event.begin.next and stream in self._begun:
                return None
            case "begin", start if not isinstance(start, Position) or start.next == event.begin.next:
                self._begun.add(stream)
                news = Begin(stream, Position(event.begin.deployment, stream, event.begin.next))
            case "batch", Position(deployment, _, seq) if seq == event.batch.seq:
                news = _batch(event.batch, Position(deployment, stream, seq + 1))
            case "gap", Position(deployment, _, seq) if seq == event.gap.first and event.gap.cause in _CAUSES:
                gap = event.gap
                after = Position(deployment, stream, gap.next)
                news = Gap(stream, after, range(seq, gap.next), _CAUSES[gap.cause], gap.notice)
            case _:
                raise unexpected("an unknown event, or one out of order")
        self._starts[stream] = news.position
        return news

    def _enter(self, stream: str, state: State) -> StateChange | None:
        before, self._states[stream] = self._states.get(stream), state
        return StateChange(stream, state) if state != before else None


def _start(start: Start) -> pb.Start:
    match start:
        case Position(deployment, stream, seq):
            return pb.Start(at=pb.Position(deployment=deployment, stream=stream, next=seq))
        case Oldest(stream):
            return pb.Start(oldest=stream)
        case Now(stream):
            return pb.Start(now=stream)


def _batch(batch: pb.Batch, after: Position) -> Batch:
    valid_for = batch.valid_for_ms / 1e3 if batch.HasField("valid_for_ms") else None
    age = None
    if batch.HasField("age"):
        age = (batch.age.at_most_us + max(0, clock_us() - batch.age.as_of_us)) / 1e6
    stale = batch.stale or (valid_for is not None and (age is None or age > valid_for))
    publisher, request = batch.publisher, batch.request
    return Batch(
        after.stream, after, batch.seq, batch.payload, publisher, request, valid_for, age, stale, batch.header
    )
