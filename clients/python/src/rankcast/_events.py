"""Where a subscription starts, and what it is told."""

import enum
from dataclasses import dataclass, field
from typing import Self, TypeAlias

from . import _native


@dataclass(frozen=True)
class Position:
    """A place in a stream, good at every receiver of its deployment."""

    deployment: str
    stream: str
    next: int
    """The first number that has not been seen."""
    last: tuple[int, int] | None = field(default=None, compare=False)
    """The number and history of the batch before it. Resuming fails if that number has been used again."""

    def __post_init__(self) -> None:
        # JSON gives a tuple back as a list.
        if self.last is not None:
            object.__setattr__(self, "last", tuple(self.last))

    def __str__(self) -> str:
        return _native.format_position(self)

    @classmethod
    def parse(cls, text: str) -> Self:
        """Reads what `str` wrote."""
        return cls(**vars(_native.parse_position(text)))


@dataclass(frozen=True)
class Oldest:
    """Starts at the oldest batch that has not expired."""

    stream: str


@dataclass(frozen=True)
class Now:
    """Starts at the first batch to be committed after the `Subscriber` is made."""

    stream: str


Start: TypeAlias = Position | Oldest | Now


@dataclass(frozen=True, slots=True)
class Begin:
    """Where the stream begins. It comes once, before any batch or gap."""

    stream: str
    position: Position
    may_repeat: bool = field(default=False, compare=False)
    """Whether a consumer may get batches that an earlier run had: because that was killed or left some
    unacknowledged, or because a receiver that may hold a further position has not answered."""


@dataclass(frozen=True, slots=True)
class NewConsumer:
    """No receiver that answered knows the consumer, so the `Begin` that follows is not a resumption."""

    stream: str


class _Marked:
    """Holds what ties a batch to its consumer. It is no field, so `asdict` and `pickle` leave it out."""

    __slots__ = ("_mark",)


@dataclass(frozen=True, slots=True)
class Batch(_Marked):
    """Exactly the bytes that the source signed."""

    stream: str
    position: Position
    """Where to resume after this batch. Save it together with the batch's effect."""
    seq: int
    payload: bytes
    publisher: str
    request: int
    valid_for: float | None
    age: float | None
    """An upper bound on its age when the subscriber returned it, if one is known."""
    stale: bool
    """Whether it has a `valid_for`, and is older than that or of unknown age."""
    header: bytes
    """The source's signed header, or nothing unless headers were asked for."""

    def is_fresh(self, max_age: float) -> bool:
        """Whether it is not stale, and is known to be no older than `max_age`. A publisher need not set
        `valid_for`, so whoever acts on batches needs a limit of its own. The answer also goes to
        `set_taken`, so that a batch which is too old for a consumer is not confirmed as taken."""
        fresh = not self.stale and self.age is not None and self.age <= max_age
        self.set_taken(fresh)
        return fresh

    def set_taken(self, taken: bool) -> None:
        """For a consumer: says whether it acts on the batch, or leaves it out. Its publisher hears what was
        last said before the `ack`. If nothing was, a batch is taken unless it is stale."""
        if mark := getattr(self, "_mark", None):
            mark.set_taken(self.seq, taken)


@dataclass(frozen=True, slots=True)
class Reply:
    """A consumer's answer to a batch. Only the holder of the receiver's key can have sent it."""

    receiver: str
    consumer: str
    payload: bytes


@dataclass(frozen=True, slots=True)
class Passed:
    """Batches that are for other receivers. It comes only to a subscriber that asks for it."""

    stream: str
    position: Position
    """Where to resume after them."""
    seqs: range


class GapCause(enum.Enum):
    """Why numbers are skipped."""

    EXPIRED = 1
    LOG_RESTARTED = 2
    """An operator restarted the log. Batches that had these numbers may be lost."""
    DIVERGED = 3
    """The restarted log ended before this position. Batches that the subscriber took are not in it."""
    UNVOUCHED = 4
    """No number is skipped, but the position had no history, so nothing before it is vouched for."""
    AMBIGUOUS = 5
    """Topologies disagree about whom they are addressed to, so they may or may not be for this receiver."""


@dataclass(frozen=True, slots=True)
class Gap:
    """Numbers that will never come."""

    stream: str
    position: Position
    """Where to resume after the gap."""
    seqs: range
    cause: GapCause
    notice: bytes
    """The signed notice that says so."""


class State(enum.Enum):
    """How current a subscription is."""

    LIVE = 1
    BEHIND = 2
    SILENT = 3
    """Nothing provably recent has come from the source, or the receiver cannot be reached."""


@dataclass(frozen=True, slots=True)
class StateChange:
    """A stream's state changed."""

    stream: str
    state: State


Event: TypeAlias = Begin | NewConsumer | Batch | Passed | Gap | StateChange
