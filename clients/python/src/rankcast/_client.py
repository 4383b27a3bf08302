"""Single calls to one node."""

import json
import math
from dataclasses import dataclass
from typing import Any, Self

from . import _native
from ._endpoint import Endpoint, to_native
from ._history import Audit, BatchRecord, Reach, to_reach, to_record
from ._owner import Owner
from ._waiting import wait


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
        self._owner = Owner()
        self._client = _native.Client(to_native(node), timeout)

    @property
    def _own(self) -> _native.Client:
        self._owner.check()
        return self._client

    def describe(self) -> Description:
        """Which node this is."""
        deployment, node, role, streams, version = wait(self._own.describe)
        return Description(deployment, node, role, tuple(streams), version)

    def outcome(self, publisher: str, request: int, *, stream: str = "") -> int | None:
        """What a request's receipt would give: its number, `NotSent` or `Unknown`. It sends nothing.

        A source that no longer sends `stream` refuses. By default it is the one that the source sends now.
        """
        return wait(self._own.outcome, stream, publisher, request)

    def last_request(self, publisher: str, *, stream: str = "") -> int:
        """A publisher's highest committed request number, or 0. `stream` is as for `outcome`."""
        return wait(self._own.last_request, stream, publisher)

    def takeover(self) -> int:
        """Makes this source its stream's only writer, and returns its epoch."""
        return wait(self._own.takeover)

    def status(self) -> Any:
        """What the node knows of the mesh."""
        return json.loads(wait(self._own.status))

    def trace(self, stream: str, seq: int) -> tuple[BatchRecord | None, Reach]:
        """A monitor's record of one batch, if it has one, and how far back its history reaches."""
        record, reach = wait(self._own.trace, stream, seq)
        return to_record(record) if record else None, to_reach(reach)

    def audit(self, start: float = 0, end: float = math.inf, *, stream: str | None = None) -> Audit:
        """A monitor's records of the batches that were committed between two Unix times."""
        from_us, to_us = (round(min(max(time * 1e6, 0), 2**63)) for time in (start, end))
        return Audit(wait(self._own.audit, stream, from_us, to_us))

    def close(self) -> None:
        """Ends the connection."""
        if not self._owner.is_parent():
            self._client.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
