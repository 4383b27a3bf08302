"""What a publisher gives for each batch."""

import logging
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial

from ._endpoint import Owner
from ._errors import Unknown
from ._threads import Condition, shielded

_log = logging.getLogger("rankcast")


class Callbacks:
    """Runs callbacks in order, but not on the `driver`, as they may wait for outcomes that it has to read."""

    def __init__(self, driver: threading.Thread) -> None:
        self._driver = driver
        self._queue: queue.SimpleQueue[Callable[[], object] | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._work, name="rankcast-callbacks", daemon=True)
        self._thread.start()

    def run(self, callback: Callable[[], object]) -> None:
        if threading.current_thread() is self._driver:
            self._queue.put(callback)
        else:
            callback()

    def end(self) -> None:
        self._queue.put(None)

    def wait(self) -> None:
        if threading.current_thread() is not self._thread:
            shielded(self._thread.join)

    def _work(self) -> None:
        for callback in iter(self._queue.get, None):
            try:
                callback()
            except Exception:
                _log.exception("a receipt's callback failed")


class Receipt(Future[int | None]):
    """Resolves to a batch's number once it is committed, or raises `NotSent` or `Unknown`.

    The number is None if a long retry outlasted the source's memory of it. A publisher runs its receipts'
    callbacks one at a time, and they may use it.
    """

    def __init__(self, request: int, owner: Owner, callbacks: Callbacks) -> None:
        super().__init__()
        # With its own, an interrupted `result` could keep the publisher from ever settling it.
        self._condition = Condition()  # type: ignore[assignment]
        self.request = request
        self._owner, self._runner = owner, callbacks
        self.set_running_or_notify_cancel()

    def add_done_callback(self, fn: Callable[[Future[int | None]], object]) -> None:
        super().add_done_callback(lambda receipt: self._runner.run(partial(fn, receipt)))

    def result(self, timeout: float | None = None) -> int | None:
        self._check_owner()
        return super().result(timeout)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        self._check_owner()
        return super().exception(timeout)

    def _check_owner(self) -> None:
        if not self.done():
            self._owner.check_threads(Unknown)
