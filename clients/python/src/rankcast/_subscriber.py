"""A subscription that outlives its connections."""

from collections.abc import Iterable
from typing import Self

from . import _native
from ._endpoint import Endpoint, all_to_native
from ._errors import Error
from ._events import Batch, Event, Position, Start
from ._owner import Owner
from ._waiting import log, log_warnings, wait


class Subscriber:
    """Iterates over the events of streams, in order, with no repeat and no silent skip.

    It reports a stream as silent 3.5 s after the source was last heard, even if its receiver cannot.
    When it loses its receiver it reports each stream as silent, then resumes from its own position
    at whichever listed receiver answers. A stream that stays silent tries the other receivers, and one
    that is deleted is silent. States go ahead of the batches that are unread.

    Making it waits until a receiver has said where each `Now` starts, for 3 s at most. A stream that is
    silent for longer starts when it is heard.

    With a `consumer` name, each stream resumes after the last position that was given to `ack` under it, and
    its start counts only if no receiver knows of one. That start must not be `Now`, or reading raises
    `Refused`. It ends any other program with that name.

    It gets every batch that the log still keeps. A `timely` one skips, with a gap, those that have outlived
    the topology's `retention_s`.

    It raises only for a cause that retrying cannot cure. After any exception it can be read again, and
    only `close` ends the iteration.
    """

    def __init__(
        self,
        receivers: Iterable[Endpoint],
        starts: Iterable[Start],
        *,
        headers: bool = False,
        timely: bool = False,
        passed: bool = False,
        consumer: str | None = None,
    ) -> None:
        # `headers` is off by default, as the receiver has checked each batch, and a header adds bytes to
        # each. Turn it on for an archive that a third party can check later. `timely` is current sooner after
        # a long outage. It is off by default, as it gives up batches. Turn it on where only recent commands
        # matter. See journal/complete-or-timely.md. `passed` shows batches that are for other receivers as
        # `Passed`. It is off by default, as there is nothing to act on. Turn it on to save your own position
        # past them. See journal/addresses.md.
        starts = list(starts)
        if len({start.stream for start in starts}) < len(starts):
            raise ValueError("give each stream one start")
        self._owner = Owner()
        self._subscriber = _native.Subscriber(
            all_to_native(receivers), starts, headers=headers, timely=timely, passed=passed, consumer=consumer
        )
        self._must_flush = consumer is not None
        wait(self._subscriber.begin)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        self._owner.check_threads()
        # A call after this one would let a signal's handler lose the event.
        event = wait(self._subscriber.next)
        if event is None:
            raise StopIteration
        return event

    def ack(self, position: Position) -> None:
        """Acknowledges the event that has this `position`, and all before it in its stream. It waits for
        nothing, and any thread may call it."""
        self._owner.check_threads()
        self._subscriber.ack(position)

    def reply(self, batch: Batch, payload: bytes) -> None:
        """Answers a batch with up to 4,096 bytes, for its publisher. Call it before `ack`. It returns once
        the receiver holds the reply, and fails after 10 s. A receiver's first reply to a batch stands."""
        self._owner.check_threads()
        wait(self._subscriber.reply, batch.stream, batch.seq, payload)

    def flush(self) -> None:
        """Waits until what has been acknowledged is on a receiver's disk. The end of a `with` does this. If
        it fails, as it does after 4 s, the next start may repeat batches."""
        self._owner.check_threads()
        wait(self._subscriber.flush)

    def close(self) -> None:
        """Ends the iteration. Any thread may call it."""
        if self._owner.has_threads():
            self._subscriber.close()
            log_warnings()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        self.close()
        if not (self._must_flush and self._owner.has_threads()):
            return
        self._must_flush = False
        try:
            self.flush()
        except Error as error:
            if failure is None:
                raise
            log.warning("the next start may repeat batches: %s", error)
        finally:
            self._subscriber.release()
