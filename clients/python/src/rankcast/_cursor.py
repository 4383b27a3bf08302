"""How far one stream has been read, and how it stands."""

import math
from dataclasses import replace

from . import rankcast_pb2 as pb
from ._clock import clock_us
from ._errors import unexpected
from ._events import Batch, Begin, Event, Gap, GapCause, Now, Oldest, Position, Start, State, StateChange

_STATES = {pb.STATE_LIVE: State.LIVE, pb.STATE_BEHIND: State.BEHIND}
_CAUSES = {pb.Gap.CAUSE_EXPIRED: GapCause.EXPIRED, pb.Gap.CAUSE_LOG_RESTARTED: GapCause.LOG_RESTARTED}
# A stream with no state by then is silent. A node says so itself after 3 s, unless it is old or unheard.
_TO_FIRST_STATE_US = 3_100_000
# A reader that was away finds its replies in this time.
_GRACE_US = 150_000


class Cursor:
    def __init__(self, start: Start) -> None:
        self.start = start
        self.state: State | None = None
        self.stirred = 0
        """When it last had news, or was last asked for."""
        self._begun = False
        # When it was first asked for, and when it was found to have been without a state for too long.
        self._asked = self._doubted = math.inf

    def ask(self) -> pb.Start:
        """Its start, for a new call."""
        self.stirred = clock_us()
        self._asked = min(self._asked, self.stirred)
        return _start(self.start)

    def silent_from(self, now: int) -> float:
        """When a stream that has had no state is to be taken for silent."""
        due = math.inf if self.state else self._asked + _TO_FIRST_STATE_US
        if now < due:
            return due
        self._doubted = min(self._doubted, now)
        return self._doubted + _GRACE_US

    def advance(self, event: pb.Event) -> Event | None:
        """Moves past an event, and returns it if it is news."""
        stream = event.stream
        news: Begin | Batch | Gap
        match event.WhichOneof("kind"), self.start:
            case "state", _:
                return self.enter(_STATES.get(event.state, State.SILENT))
            case "begin", Position(next=seq) if seq == event.begin.next and self._begun:
                return None
            case "begin", start if not isinstance(start, Position) or start.next == event.begin.next:
                given = _last(event.begin.last.seq, event.begin.last.history)
                last = start.last if isinstance(start, Position) else given
                news = Begin(stream, Position(event.begin.deployment, stream, event.begin.next, last))
            case "batch", Position(deployment, _, seq) if seq == event.batch.seq:
                last = _last(seq, event.batch.history)
                news = _batch(event.batch, Position(deployment, stream, seq + 1, last))
            case "gap", Position(deployment, _, seq) if seq == event.gap.first and event.gap.cause in _CAUSES:
                gap = event.gap
                after = Position(deployment, stream, gap.next, _last(gap.next - 1, gap.history))
                news = Gap(stream, after, range(seq, gap.next), _CAUSES[gap.cause], gap.notice)
            case _:
                raise unexpected("an unknown event, or one out of order")
        if self.state is State.SILENT:
            self.stirred = clock_us()
        self.start, self._begun = news.position, True
        return news

    def enter(self, state: State) -> StateChange | None:
        if state is self.state:
            return None
        change, self.stirred = StateChange(self.start.stream, state), clock_us()
        self.state = state
        return change


def _last(seq: int, history: int) -> tuple[int, int] | None:
    return (seq, history) if history else None


def _start(start: Start) -> pb.Start:
    match start:
        case Position(deployment, stream, seq, last):
            before = pb.LastBatch(seq=last[0], history=last[1]) if last else None
            return pb.Start(at=pb.Position(deployment=deployment, stream=stream, next=seq, last=before))
        case Oldest(stream):
            return pb.Start(oldest=stream)
        case Now(stream):
            return pb.Start(now=stream)


def _is_past(valid_for: float | None, age: float | None) -> bool:
    return valid_for is not None and (age is None or age > valid_for)


def aged(batch: Batch, seconds: float) -> Batch:
    """The same batch, so much later."""
    age = None if batch.age is None else batch.age + seconds
    return replace(batch, age=age, stale=batch.stale or _is_past(batch.valid_for, age))


def _batch(batch: pb.Batch, after: Position) -> Batch:
    valid_for = batch.valid_for_ms / 1e3 if batch.HasField("valid_for_ms") else None
    age = None
    if batch.HasField("age"):
        age = (batch.age.at_most_us + max(0, clock_us() - batch.age.as_of_us)) / 1e6
    stale = batch.stale or _is_past(valid_for, age)
    publisher, request = batch.publisher, batch.request
    return Batch(
        after.stream, after, batch.seq, batch.payload, publisher, request, valid_for, age, stale, batch.header
    )
