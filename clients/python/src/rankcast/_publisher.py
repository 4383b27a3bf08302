"""A publisher that pipelines, retries and fails over, and never sends a batch twice."""

from collections.abc import Iterable, Sequence
from functools import partial
from typing import Self

from . import _native
from ._endpoint import Endpoint, all_to_native
from ._errors import NotSent, Unknown
from ._owner import Owner
from ._receipt import Receipt, Settler, names
from ._threads import shielded
from ._waiting import wait


class Publisher:
    """Sends batches in order, each at most once, through whichever listed source is the writer.

    `id` is lasting, and one program at a time may use it. Up to `window` batches may await their
    acknowledgement: by default 50 ms of the stream's declared rate, from 256 to 4,096. If no source serves it
    for `give_up_after`, a batch fails, and so do all after it: the stream never holds a later batch without
    the earlier ones. Make a new publisher to go on.

    It sends on no stream but `stream`, which by default is that of the first source that answers.
    """

    def __init__(
        self,
        id: str,
        sources: Iterable[Endpoint],
        *,
        stream: str = "",
        window: int | None = None,
        give_up_after: float = 30,
    ) -> None:
        self._owner = Owner()
        self._owner.check_threads()
        self._publisher = wait(
            _native.Publisher.open,
            id,
            all_to_native(sources),
            stream=stream,
            window=None if window is None else max(1, window),
            give_up_after=give_up_after,
        )
        try:
            self._confirmer = self._publisher.confirmer()
            self._settler = shielded(partial(Settler, self._publisher.outcomes()))
        except BaseException:
            self._publisher.close()
            raise

    @property
    def last_request(self) -> int:
        """The number of the latest request. At first it is the highest that this id ever committed."""
        self._owner.check()
        return self._publisher.last_request

    def skip_sent(
        self, batches: Sequence[bytes], *, to: str | Iterable[str] | None = None, resend: bool = False
    ) -> Sequence[bytes]:
        """The batches after those that this id has committed, which a restarted program has yet to send.

        It raises `Refused` unless `batches` start with exactly those. Call it before any `send`. Given `to`,
        it also raises unless the last of those was sent to these names, or for "all" to everyone.
        If a restart of the log may have given up later batches of this id, it raises unless `resend` is set,
        since receivers may have had those.
        """
        self._owner.check_threads()
        sent = self.last_request
        wait(self._publisher.skip_sent, batches[:sent], None if to is None else names(to), resend)
        return batches[sent:]

    def send(
        self, payload: bytes, *, valid_for: float | None = None, to: str | Iterable[str] | None = None
    ) -> Receipt:
        """Queues a batch, waiting while the window is full.

        Its age runs from now, and past `valid_for` subscribers see it as stale. If it is addressed `to`
        some receivers and groups, subscribers at others pass it over.
        """
        self._owner.check_threads(NotSent)
        addressees = None if to is None else names(to)
        receipt = Receipt(self._owner, self._confirmer)
        receipt.request = wait(self._publisher.send, payload, valid_for, addressees, receipt)
        return receipt

    def close(self) -> None:
        """Waits until every batch has its outcome, which its receipt holds, and its callbacks have run."""
        if self._owner.has_threads():
            self._publisher.close()
            self._settler.wait()
        elif not self._owner.is_parent() and (count := self._publisher.unsettled):
            raise Unknown(f"Python is exiting with {count} batches in doubt; close sooner")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
