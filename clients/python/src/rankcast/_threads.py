"""Starting, waking and waiting for threads, from one that a signal's handler may interrupt.

The handler runs on the main thread, as a Python function begins or a built-in one returns. `threading`
takes its locks in Python, where the handler's exception can leave one held.
"""

import _thread
import threading
from collections.abc import Callable
from typing import TypeVar

_Result = TypeVar("_Result")


class Cue:
    """Wakes one thread, once."""

    def __init__(self) -> None:
        self._withheld = threading.Lock()
        self._withheld.acquire()

    def give(self) -> None:
        self._withheld.release()

    def take(self, seconds: float | None = None) -> bool:
        """Waits until it has been given, or for so long, and says whether it was."""
        return self._withheld.acquire(
            timeout=-1 if seconds is None else min(max(0, seconds), threading.TIMEOUT_MAX)
        )


def _on_main_thread() -> bool:
    return threading.get_ident() == threading.main_thread().ident


def _is_exiting() -> bool:
    """Whether `atexit` or later cleanup is calling. Python 3.12 starts no thread for it."""
    return _on_main_thread() and bool(threading._SHUTTING_DOWN)  # type: ignore[attr-defined]


def launch(name: str, work: Callable[[], object], fail: Callable[[Exception], None]) -> None:
    """Has a thread started, and does not wait for that. `fail` is told if none can be."""

    def start() -> None:
        try:
            threading.Thread(target=work, name=f"rankcast-{name}", daemon=True).start()
        except RuntimeError as failure:
            fail(failure)

    # A bare thread starts in one built-in call. But `threading` would list it for ever if it did the work.
    _thread.start_new_thread(start, ())


def shielded(work: Callable[[], _Result]) -> _Result:
    """Does `work` where no handler runs. An exception ends only the wait for it."""
    if not _on_main_thread() or _is_exiting():
        return work()
    done, results, failures = Cue(), list[_Result](), list[BaseException]()

    def run() -> None:
        try:
            results.append(work())
        except BaseException as failure:
            failures.append(failure)
        done.give()

    def fail(failure: Exception) -> None:
        failures.append(failure)
        done.give()

    launch("shielded", run, fail)
    done.take()
    if failures:
        raise failures.pop()
    return results.pop()
