"""A subscription that outlives its connections."""

from collections.abc import Iterable
from typing import Self

from . import _native
from ._endpoint import Endpoint, all_to_native
from ._events import Event, Start
from ._owner import Owner
from ._waiting import log_warnings, wait


class Subscriber:
    """Iterates over the events of streams, in order, with no repeat and no silent skip.

    It reports a stream as silent 3.5 s after the source was last heard, even if its receiver cannot.
    When it loses its receiver it reports each stream as silent, then resumes from its own position
    at whichever listed receiver answers. A stream that stays silent tries the other receivers, and one
    that is deleted is silent. States go ahead of the batches that are unread.

    Making it waits until a receiver has said where each `Now` starts, for 3 s at most. A stream that is
    silent for longer starts when it is heard.

    It raises only for a cause that retrying cannot cure. After any exception it can be read again, and
    only `close` ends the iteration.
    """

    def __init__(
        self, receivers: Iterable[Endpoint], starts: Iterable[Start], *, headers: bool = False
    ) -> None:
        # `headers` is off by default, as the receiver has checked each batch, and a header adds bytes to
        # each. Turn it on for an archive that a third party can check later. The gain was not measured, and
        # has no journal entry.
        starts = list(starts)
        if len({start.stream for start in starts}) < len(starts):
            raise ValueError("give each stream one start")
        self._owner = Owner()
        self._subscriber = _native.Subscriber(all_to_native(receivers), starts, headers=headers)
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

    def close(self) -> None:
        """Ends the iteration. Any thread may call it."""
        if self._owner.has_threads():
            self._subscriber.close()
            log_warnings()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
