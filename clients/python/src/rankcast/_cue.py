"""Waking a thread, from one that a signal's handler may interrupt."""

import contextlib
import threading


class Cue:
    """`threading`'s Event and Condition take their locks in Python, where an exception can leave one held."""

    def __init__(self) -> None:
        self.lock = threading.RLock()
        """For whatever the cue is about."""
        self._withheld = threading.Lock()
        self._withheld.acquire()

    def give(self) -> None:
        # It may have been given already.
        with contextlib.suppress(RuntimeError):
            self._withheld.release()

    def take(self, seconds: float | None = None) -> None:
        """Waits until it has been given, or for so long."""
        self._withheld.acquire(timeout=-1 if seconds is None else max(0, seconds))
