"""Single calls to one node."""

import json
from dataclasses import dataclass
from typing import Any, Self

from . import rankcast_pb2 as pb
from ._endpoint import Connection, Endpoint
from ._errors import NotSent, Refused, Unknown


@dataclass(frozen=True)
class Description:
    """Which node this is, and the streams that it carries."""

    deployment: str
    node: str
    role: str
    streams: tuple[str, ...]
    topology_version: int


class Client:
    """A connection to one node. Its calls do not retry, and fail after `timeout`."""

    def __init__(self, node: Endpoint, timeout: float = 10) -> None:
        self._connection = Connection(node)
        self._timeout = timeout

    def describe(self) -> Description:
        """Which node this is."""
        node = self._connection.call("Describe", pb.DescribeRequest(), pb.Description, self._timeout)
        return Description(node.deployment, node.node, node.role, tuple(node.streams), node.topology_version)

    def outcome(self, publisher: str, request: int, *, stream: str = "") -> int | None:
        """What a request's receipt would give: its number, `NotSent` or `Unknown`. It sends nothing.

        A source that no longer sends `stream` refuses. By default it is the one that the source sends now.
        """
        query = pb.OutcomeRequest(publisher=pb.Publisher(stream=stream, id=publisher), request=request)
        return read_outcome(self._connection.call("GetOutcome", query, pb.Outcome, self._timeout))

    def last_request(self, publisher: str, *, stream: str = "") -> int:
        """A publisher's highest committed request number, or 0. `stream` is as for `outcome`."""
        query = pb.Publisher(stream=stream, id=publisher)
        last = self._connection.call("GetLastRequest", query, pb.LastRequest, self._timeout)
        check_not_forgotten(publisher, last)
        return last.request

    def takeover(self) -> int:
        """Makes this source its stream's only writer, and returns its epoch."""
        return self._connection.call("Takeover", pb.TakeoverRequest(), pb.TakeoverReply, self._timeout).epoch

    def status(self) -> Any:
        """What the node knows of the mesh."""
        return json.loads(
            self._connection.call("GetStatus", pb.StatusRequest(), pb.StatusReply, self._timeout).json
        )

    def close(self) -> None:
        """Ends the connection."""
        self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def check_not_forgotten(id: str, last: pb.LastRequest) -> None:
    """A temporary id that the log has forgotten looks new. The source itself refuses a lasting one."""
    if id.startswith("tmp~") and last.forgotten_below:
        raise Refused(
            f"the log may have forgotten what the temporary id {id!r} has sent; "
            "check that, and send the rest under a lasting id"
        )


def read_outcome(outcome: pb.Outcome) -> int | None:
    if outcome.HasField("committed"):
        return outcome.committed.seq if outcome.committed.HasField("seq") else None
    if outcome.HasField("not_sent"):
        raise NotSent(outcome.not_sent.reason)
    raise Unknown(outcome.unknown.reason)
