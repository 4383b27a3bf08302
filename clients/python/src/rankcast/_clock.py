"""This machine's clock, and what is known of the one at the other end of a call. Times are in µs."""

import sys
import time

INTERVAL_US = 500_000
"""How often each end of a call sends a reading of its clock."""
# Readings count for two rounds of at least this long. With that interval, a stop misleads for under 2 s.
_ROUND_US = 750_000
# Receivers count a short stop of a source's clock in the ages of what is dated up to this long after it.
_READING_LIFE_US = 2_000_000
# The most that a date is put back to stay within that. For more, a new reading is worth a round trip.
_MOST_BACKDATED_US = 100_000
# Two machines' clocks are taken to drift apart by at most one part in this many.
_DRIFT = 5_000

_suspended_ns = -sys.maxsize


def clock_us() -> int:
    """The clock of ages and leases. It is not slewed, and counts through a suspend, as a node's does."""
    if sys.platform != "linux":
        return time.monotonic_ns() // 1000
    global _suspended_ns
    # A delay between the two readings makes this too low, so the highest yet is the best.
    suspended = time.clock_gettime_ns(time.CLOCK_BOOTTIME) - time.clock_gettime_ns(time.CLOCK_MONOTONIC)
    if suspended > _suspended_ns:
        _suspended_ns = suspended
    return (_suspended_ns + time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)) // 1000


def _at_least(reading: tuple[int, int], at: int) -> int:
    shown, heard = reading
    return shown + at - heard - abs(at - heard) // _DRIFT


class PeerClock:
    """A lower bound on a peer's clock, from the readings that it has sent.

    A reading that was held up on its way says less than one before it. But so does one from a clock
    that has stopped, so the best of the recent ones counts.
    """

    def __init__(self, shown: int, now: int) -> None:
        # The best reading of the last round and of this one, each with when it was heard.
        self._best = (shown, now), (shown, now)
        self._round_began = now

    def hear(self, shown: int, now: int) -> None:
        last, this = self._best
        if now >= self._round_began + _ROUND_US:
            self._best, self._round_began = (this, (shown, now)), now
        elif shown >= _at_least(this, now):
            self._best = last, (shown, now)

    def at_least(self, at: int) -> int:
        """The least that the peer's clock shows when ours shows `at`."""
        last, this = self._best
        return max(0, _at_least(last, at), _at_least(this, at))

    def date(self, made: int) -> int | None:
        """The same for an offer, by no reading that is too old for it. None if that takes a new reading."""
        date = max(0, *(min(_at_least(it, made), it[0] + _READING_LIFE_US) for it in self._best))
        return date if self.at_least(made) - date <= _MOST_BACKDATED_US else None
