"""Why a call failed."""

from collections.abc import Sequence

from ._events import Reply


class Error(Exception):
    """Any failure that this package reports."""


class Unavailable(Error):
    """The node cannot be reached, or cannot serve yet. Try again, here or at another node."""


class Refused(Error):
    """The request is wrong or not granted. Trying it again will not help."""


class NotSent(Error):
    """The batch was certainly not sent."""


class Unknown(Error):
    """The batch may yet be committed. `Client.outcome` can tell."""


class Unconfirmed(Error):
    """The time ran out, or the consumer left the batch out. The batch is committed, so the receivers that
    are `lacking`, and not `left_out`, may yet get it."""

    def __init__(
        self, seq: int | None, lacking: list[str], replies: list[Reply], left_out: Sequence[str] = ()
    ) -> None:
        super().__init__(seq, lacking, replies)
        self.seq, self.lacking = seq, lacking
        self.replies = replies
        """The others' replies, if those were waited for."""
        self.left_out = list(left_out)
        """Those of `lacking` at which the consumer did not act on the batch, as when it was stale."""

    def __str__(self) -> str:
        refusal = f"; it was not acted on at {', '.join(self.left_out)}" if self.left_out else ""
        return f"batch {self.seq} is not confirmed by {', '.join(self.lacking)}{refusal}"
