"""Measures how long a recorder goes without a processor, so that its lateness is not laid to the system."""

import contextlib
import time
from pathlib import Path
from threading import Thread

from .records import Journal

_TICK = 0.1
_TRIFLE = 0.02


def _waits() -> dict[Path, float]:
    """The seconds that each of this process's threads has spent ready to run, and not running."""
    waits = {}
    for thread in Path("/proc/self/task").iterdir():
        with contextlib.suppress(OSError):  # It ended meanwhile.
            waits[thread] = int((thread / "schedstat").read_bytes().split()[1]) / 1e9
    return waits


def _watch(log: Journal) -> None:
    """Any thread may hold up the rest, so their waits add up. Its own oversleeping shows a frozen process."""
    then, before = time.time(), _waits()
    while True:
        time.sleep(_TICK)
        after, now = _waits(), time.time()
        waited = [wait - before.get(thread, 0) for thread, wait in after.items()]
        seconds = max(sum(waited), now - then - _TICK)
        if seconds > _TRIFLE:
            # The kernel counts a wait when it ends.
            log.add("starved", since=then - max(waited, default=0), at=now, seconds=seconds)
        then, before = now, after


def watch(path: Path) -> None:
    Thread(target=_watch, args=(Journal(path),), daemon=True).start()
