"""A monitor's history of batches. Its times are Unix seconds, each by the clock of the node concerned."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import TypeAlias

from . import _native
from ._waiting import wait

RawReceiver: TypeAlias = tuple[str, bool, int | None, bool, bool]
RawRecord: TypeAlias = tuple[str, int, str, int, int, bytes, str, int, list[RawReceiver]]
RawReach: TypeAlias = tuple[int | None, list[tuple[str, int, int]], bool, list[tuple[str, int]]]


@dataclass(frozen=True, slots=True)
class BatchRecord:
    """Who published a batch, and when each receiver had it."""

    stream: str
    seq: int
    publisher: str
    request: int
    size: int
    hash: bytes
    source: str
    committed: float
    received: dict[str, float | None]
    """By receiver. It is None for one that has not been heard to have the batch."""
    addressees: frozenset[str]
    maybe_earlier: frozenset[str] = frozenset()
    """The receivers that may also have had the batch before a restart, and lost that time."""
    maybe_left: frozenset[str] = frozenset()
    """The receivers that may have left the stream before the batch was sent, while the monitor was away."""


@dataclass(frozen=True, slots=True)
class Reach:
    """What the history holds."""

    oldest: float | None
    """When its oldest batch was committed."""
    lacking: tuple[tuple[str, range], ...]
    """The numbers that have no record and may be among those asked for, each with its stream."""
    damaged: bool
    open_ends: tuple[tuple[str, int], ...] = ()
    """The numbers from which the monitor cannot tell whether more were committed, each with its stream."""


class Audit:
    """Iterates over records. After the last, it has a `reach`."""

    def __init__(self, audit: _native.Audit) -> None:
        self._audit = audit
        self.reach: Reach | None = None

    def __iter__(self) -> Iterator[BatchRecord]:
        while self.reach is None:
            record, reach = wait(self._audit.next)
            if record:
                yield to_record(record)
            else:
                self.reach = to_reach(reach)


def to_record(raw: RawRecord) -> BatchRecord:
    received = {name: _seconds(micros) for name, _, micros, _, _ in raw[8]}
    addressees = frozenset(name for name, is_for, _, _, _ in raw[8] if is_for)
    doubtful = frozenset(name for name, _, _, maybe_earlier, _ in raw[8] if maybe_earlier)
    left = frozenset(name for name, _, _, _, maybe_left in raw[8] if maybe_left)
    return BatchRecord(*raw[:7], raw[7] / 1e6, received, addressees, doubtful, left)


def to_reach(raw: RawReach) -> Reach:
    oldest, lacking, damaged, open_ends = raw
    return Reach(
        _seconds(oldest),
        tuple((stream, range(first, end)) for stream, first, end in lacking),
        damaged,
        tuple(open_ends),
    )


def _seconds(micros: int | None) -> float | None:
    return None if micros is None else micros / 1e6
