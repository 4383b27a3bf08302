"""Measures how long a recorder goes without a processor, so that its lateness is not laid to the system."""

import time
from pathlib import Path
from threading import Thread

from .records import Journal, Line

_TICK = 0.1
_TRIFLE = 0.03
_COUNTS = Path("/proc/self/schedstat")


def _queued() -> float:
    """The seconds that the main thread has spent ready to run, and not running, if the kernel counts."""
    return int(_COUNTS.read_bytes().split()[1]) / 1e9 if _COUNTS.exists() else 0


def _watch(log: Journal) -> None:
    """Oversleeping shows what else holds the main thread up: a frozen process, or the interpreter's lock."""
    then, before = time.time(), _queued()
    while True:
        time.sleep(_TICK)
        after, now = _queued(), time.time()
        seconds = (after - before) + (now - then - _TICK)
        if seconds > _TRIFLE:
            # The kernel counts a wait when it ends.
            log.add("starved", since=then - (after - before), at=now, seconds=seconds)
        then, before = now, after


def watch(path: Path) -> None:
    Thread(target=_watch, args=(Journal(path),), daemon=True).start()


def between(waits: list[Line], start: float, end: float) -> float:
    """The most of a stretch that these waits can account for. Two may tell of the same time."""
    seconds = covered = 0.0
    reached = start
    overlapping = (wait for wait in waits if wait["since"] < end and start < wait["at"])
    for wait in sorted(overlapping, key=lambda wait: wait["since"]):
        first, last = max(wait["since"], start), min(wait["at"], end)
        if first < last:
            seconds += min(wait["seconds"], last - first)
            covered += max(last - max(first, reached), 0)
            reached = max(reached, last)
    return min(seconds, covered)
