"""Publishes to and subscribes from a rankcast mesh. Times are in seconds."""

from ._client import Client, Description
from ._endpoint import Endpoint, Remote
from ._errors import Error, NotSent, Refused, Unavailable, Unconfirmed, Unknown
from ._events import (
    Batch,
    Begin,
    Event,
    Gap,
    GapCause,
    NewConsumer,
    Now,
    Oldest,
    Passed,
    Position,
    Reply,
    Start,
    State,
    StateChange,
)
from ._history import Audit, BatchRecord, Reach
from ._native import MAX_BATCH_BYTES
from ._publisher import Publisher
from ._receipt import Receipt
from ._subscriber import Subscriber

__all__ = [
    "MAX_BATCH_BYTES",
    "Audit",
    "Batch",
    "BatchRecord",
    "Begin",
    "Client",
    "Description",
    "Endpoint",
    "Error",
    "Event",
    "Gap",
    "GapCause",
    "NewConsumer",
    "NotSent",
    "Now",
    "Oldest",
    "Passed",
    "Position",
    "Publisher",
    "Reach",
    "Receipt",
    "Refused",
    "Remote",
    "Reply",
    "Start",
    "State",
    "StateChange",
    "Subscriber",
    "Unavailable",
    "Unconfirmed",
    "Unknown",
]
