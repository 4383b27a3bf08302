"""Why a call failed."""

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
    """The time ran out. The batch is committed, so the receivers that are `lacking` may yet get it."""

    def __init__(self, seq: int | None, lacking: list[str], replies: list[Reply]) -> None:
        super().__init__(seq, lacking, replies)
        self.seq, self.lacking = seq, lacking
        self.replies = replies
        """The others' replies, if those were waited for."""

    def __str__(self) -> str:
        return f"batch {self.seq} is not confirmed by {', '.join(self.lacking)}"
