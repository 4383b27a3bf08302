"""What a publisher gives for each batch."""

import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial

from . import _native
from ._errors import Error, Unknown
from ._owner import Owner
from ._threads import Condition, shielded
from ._waiting import log, log_warnings, wait


class Settler:
    """One thread gives receipts their outcomes. Another runs their callbacks, which may wait for outcomes."""

    def __init__(self, outcomes: _native.Outcomes) -> None:
        self._outcomes = outcomes
        self._callbacks: queue.SimpleQueue[Callable[[], object] | None] = queue.SimpleQueue()
        self._settling = threading.Thread(target=self._settle, name="rankcast-receipts", daemon=True)
        self._calling = threading.Thread(target=self._call_back, name="rankcast-callbacks", daemon=True)
        self._settling.start()
        self._calling.start()

    def run(self, callback: Callable[[], object]) -> None:
        if threading.current_thread() is self._settling:
            self._callbacks.put(callback)
        else:
            callback()

    def wait(self) -> None:
        """Returns once a closed publisher's receipts are settled, and all other callbacks have run."""
        shielded((self._settling if threading.current_thread() is self._calling else self._calling).join)

    def _settle(self) -> None:
        while settled := wait(self._outcomes.next):
            failures = []
            for receipt, outcome in settled:
                if isinstance(outcome, Error):
                    failures.append(outcome)
                    receipt.set_exception(outcome)
                else:
                    receipt.set_result(outcome)
            if failures:
                log.error("%d batches were not sent, or are in doubt: %s", len(failures), failures[0])
        log_warnings()
        self._callbacks.put(None)

    def _call_back(self) -> None:
        for callback in iter(self._callbacks.get, None):
            try:
                callback()
            except Exception:
                log.exception("a receipt's callback failed")


class Receipt(Future[int | None]):
    """Resolves to a batch's number once it is committed, or raises `NotSent` or `Unknown`.

    The number is None if a long retry outlasted the source's memory of it. A publisher runs its receipts'
    callbacks one at a time, and they may use it.
    """

    request: int
    """The publisher's number for the batch."""

    def __init__(self, owner: Owner, settler: Settler) -> None:
        # What `Future` would set up, at a third of the cost, and already running, so it cannot be cancelled.
        self._state, self._result, self._exception = "RUNNING", None, None
        self._waiters = []
        self._done_callbacks: list[object] = []
        # With `threading`'s, an interrupted `result` could keep the publisher from ever settling it.
        self._condition = Condition()  # type: ignore[assignment]
        self._owner, self._settler = owner, settler

    def add_done_callback(self, fn: Callable[[Future[int | None]], object]) -> None:
        super().add_done_callback(lambda receipt: self._settler.run(partial(fn, receipt)))

    def result(self, timeout: float | None = None) -> int | None:
        self._check_owner()
        return super().result(timeout)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        self._check_owner()
        return super().exception(timeout)

    def _check_owner(self) -> None:
        if not self.done():
            self._owner.check_threads(Unknown)
