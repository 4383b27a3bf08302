"""What a publisher gives for each batch."""

import contextlib
import queue
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from functools import partial

from . import _native
from ._errors import Error, Unconfirmed, Unknown
from ._events import Reply
from ._owner import Owner
from ._threads import Cue, shielded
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

    def wait(self) -> None:
        """Returns once a closed publisher's receipts are settled, and all other callbacks have run."""
        shielded((self._settling if threading.current_thread() is self._calling else self._calling).join)

    def _settle(self) -> None:
        while settled := wait(self._outcomes.next):
            for receipt, outcome in settled:
                receipt._settle(outcome, self._callbacks.put)
            if failures := [outcome for _, outcome in settled if isinstance(outcome, Error)]:
                log.error("%d batches were not sent, or are in doubt: %s", len(failures), failures[0])
        log_warnings()
        self._callbacks.put(None)

    def _call_back(self) -> None:
        for callback in iter(self._callbacks.get, None):
            _call(callback)


class Receipt(Future[int | None]):
    """Resolves to a batch's number once it is committed, or raises `NotSent` or `Unknown`.

    The number is None if a long retry outlasted the source's memory of it. A publisher runs its receipts'
    callbacks one at a time, and they may use it.
    """

    request: int
    """The publisher's number for the batch."""

    # `Future` takes its lock in Python, where a signal's handler may leave it held, or wait while it is. The
    # receipt could then never be settled. So these methods take none: each leaves a note, then looks again.

    def __init__(self, owner: Owner, confirmer: _native.Confirmer) -> None:
        # What `Future` would set up, at a third of the cost, and already running, so it cannot be cancelled.
        self._state, self._result, self._exception = "RUNNING", None, None
        self._waiters = []
        self._done_callbacks: list[Callable[[], object]] = []
        self._condition = threading.RLock()  # type: ignore[assignment]
        self._cues: list[Cue] = []
        self._owner = owner
        self._confirmer = confirmer

    def wait(
        self, who: str | Iterable[str] = "all", *, taken_by: str | None = None, timeout: float = 10
    ) -> None:
        """Returns once the batch is committed, and the receivers and groups in `who` have it.

        "all" means its addressees, if it has any.
        With `taken_by`, that consumer must have taken it at each of them, and acknowledged it. `timeout`
        after the commit it raises `Unconfirmed`, which lists who lacks it. It may then be called again. It
        raises sooner if the consumer has left the batch out at all of those.
        """
        self._await(who, taken_by, False, timeout)

    def replies(
        self, who: str | Iterable[str] = "all", *, taken_by: str | None = None, timeout: float = 10
    ) -> list[Reply]:
        """Like `wait`, but each receiver must reply. It returns one reply from each."""
        return self._await(who, taken_by, True, timeout)

    def _await(
        self, who: str | Iterable[str], taken_by: str | None, replies: bool, timeout: float
    ) -> list[Reply]:
        seq = self.result()
        self._owner.check_threads()
        lacking, fields, left_out = wait(self._confirmer.wait, seq, names(who), taken_by, replies, timeout)
        answers = [Reply(*each) for each in fields]
        if lacking:
            raise Unconfirmed(seq, lacking, answers, left_out)
        return answers

    def done(self) -> bool:
        return self._state == "FINISHED"

    def add_done_callback(self, fn: Callable[[Future[int | None]], object]) -> None:
        self._done_callbacks.append(callback := partial(fn, self))
        if self.done():
            try:
                self._done_callbacks.remove(callback)
            except ValueError:
                return  # The settler has taken it.
            _call(callback)

    def result(self, timeout: float | None = None) -> int | None:
        if failure := self.exception(timeout):
            raise failure
        return self._result

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if not self.done():
            self._owner.check_threads(Unknown)
            self._cues.append(cue := Cue())
            try:
                if not self.done() and not cue.take(timeout):
                    raise TimeoutError
            finally:
                self._cues.remove(cue)
        return self._exception

    def _settle(self, outcome: int | Error | None, later: Callable[[Callable[[], object]], None]) -> None:
        self._result, self._exception = (None, outcome) if isinstance(outcome, Error) else (outcome, None)
        # This lock is for `concurrent.futures.wait` and `as_completed`.
        with self._condition:
            self._state = "FINISHED"
            for waiter in self._waiters:
                (waiter.add_exception if self._exception else waiter.add_result)(self)
        for cue in tuple(self._cues):
            cue.give()
        while self._done_callbacks:
            with contextlib.suppress(IndexError):
                later(self._done_callbacks.pop(0))


def names(who: str | Iterable[str]) -> list[str]:
    return [who] if isinstance(who, str) else list(who)


def _call(callback: Callable[[], object]) -> None:
    try:
        callback()
    except Exception:
        log.exception("a receipt's callback failed")
