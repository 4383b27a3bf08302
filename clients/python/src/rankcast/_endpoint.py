"""Where a node listens, and connections to it."""

import os
import sys
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TypeAlias, TypeVar
from urllib.parse import quote

import grpc
from google.protobuf.message import Message

from ._errors import Error, Refused, Unavailable
from ._threads import shielded

_Reply = TypeVar("_Reply", bound=Message)

_SERVICE = "/rankcast.v1.Rankcast/"
_MAX_SOCKET_PATH = 107
_WORTH_RETRYING = {"UNAVAILABLE", "UNKNOWN", "CANCELLED", "INTERNAL", "DEADLINE_EXCEEDED"}
TO_NOTICE_MS = 3000
"""How long it takes to notice a node that is paused or cut off, unless a publisher is in a hurry."""
_OPTIONS = [
    ("grpc.http2.max_pings_without_data", 0),
    # A fixed window bounds what a stalled reader holds.
    ("grpc.http2.bdp_probe", 0),
    ("grpc.http2.lookahead_bytes", 2 << 20),
    ("grpc.http2.max_frame_size", 256 << 10),
    ("grpc.max_receive_message_length", 64 << 20),
    # Publishers and subscribers retry by their own rules, each time on a new connection.
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
]


@dataclass(frozen=True)
class Remote:
    """A node at `host:port`, with the PEM files for mutual TLS."""

    address: str
    ca: str | os.PathLike[str]
    certificate: str | os.PathLike[str]
    key: str | os.PathLike[str]

    def __str__(self) -> str:
        return self.address


Endpoint: TypeAlias = str | os.PathLike[str] | Remote
"""The folder of a node on this machine, its socket, or a `Remote`."""


def _encode(message: Message) -> bytes:
    return message.SerializeToString()


class Owner:
    """The process that made an object. A forked child has neither its threads nor a connection of its own."""

    def __init__(self) -> None:
        self._pid = os.getpid()

    def is_parent(self) -> bool:
        return self._pid != os.getpid()

    def check(self, failure: type[Error] = Refused) -> None:
        if self.is_parent():
            raise failure("this was made before the process forked; make another in the child")

    def has_threads(self) -> bool:
        """After `atexit`, Python stops them wherever they are, so their locks may stay held."""
        return not self.is_parent() and not sys.is_finalizing()

    def check_threads(self, failure: type[Error] = Refused) -> None:
        self.check(failure)
        if not self.has_threads():
            raise failure("Python is exiting, and has stopped its threads; do this before the program ends")


class Connection:
    """Calls to one node, which fail with this package's errors. Only `stream` is not for the main thread."""

    def __init__(self, endpoint: Endpoint, to_notice_ms: int = TO_NOTICE_MS) -> None:
        self._endpoint = endpoint
        self._options = [
            *_OPTIONS,
            ("grpc.keepalive_time_ms", to_notice_ms // 3),
            ("grpc.keepalive_timeout_ms", to_notice_ms * 2 // 3),
            ("grpc.http2.ping_timeout_ms", to_notice_ms * 2 // 3),
            ("grpc.min_reconnect_backoff_ms", to_notice_ms),
        ]
        self._folder: int | None = None
        self._owner = Owner()
        self._channel = shielded(self._connect)

    def _connect(self) -> grpc.Channel:
        endpoint = self._endpoint
        if isinstance(endpoint, Remote):
            pem = [Path(file).read_bytes() for file in (endpoint.ca, endpoint.key, endpoint.certificate)]
            return grpc.secure_channel(endpoint.address, grpc.ssl_channel_credentials(*pem), self._options)
        options = [*self._options, ("grpc.default_authority", "localhost")]
        return grpc.insecure_channel(f"unix:{quote(self._socket(Path(endpoint)))}", options)

    def _socket(self, path: Path) -> bytes:
        """A name for the socket that fits in a socket address, however deep its folder is."""
        socket = (path / "api.sock" if path.is_dir() else path).absolute()
        if len(bytes(socket)) > _MAX_SOCKET_PATH:
            try:
                self._folder = os.open(socket.parent, os.O_PATH)
            except OSError as error:
                raise Unavailable(f"cannot reach a node at {path}: {error}") from error
            socket = Path(f"/proc/self/fd/{self._folder}") / socket.name
        return bytes(socket)

    def call(self, method: str, request: Message, reply: type[_Reply], timeout: float) -> _Reply:
        self._owner.check()
        stub = partial(self._channel.unary_unary, _SERVICE + method, _encode, reply.FromString)
        return shielded(partial(self._ask, lambda: stub()(request, timeout=timeout)))

    def upload(self, method: str, requests: Iterator[Message], reply: type[_Reply]) -> _Reply:
        stub = partial(self._channel.stream_unary, _SERVICE + method, _encode, reply.FromString)
        return shielded(partial(self._ask, lambda: stub()(requests)))

    def _ask(self, call: Callable[[], _Reply]) -> _Reply:
        try:
            return call()
        except grpc.RpcError as error:
            raise self._translate(error) from None

    def stream(self, method: str, requests: Iterator[Message], reply: type[_Reply]) -> Iterator[_Reply]:
        """The replies of a call that has no end but an error."""
        stub = self._channel.stream_stream(_SERVICE + method, _encode, reply.FromString)
        return self._replies(stub(requests))

    def _replies(self, call: Iterable[_Reply]) -> Iterator[_Reply]:
        try:
            yield from call
        except grpc.RpcError as error:
            raise self._translate(error) from None
        raise Unavailable(f"the node at {self._endpoint} stopped")

    def _translate(self, error: grpc.RpcError) -> Error:
        if error.code().name == "UNIMPLEMENTED":
            return Refused(f"{self._endpoint} is older than this client, and cannot do that; upgrade it")
        kind = Unavailable if error.code().name in _WORTH_RETRYING else Refused
        return kind(f"{self._endpoint}: {error.details()}")

    def close(self) -> None:
        if self._owner.has_threads():
            shielded(self._close)

    def _close(self) -> None:
        self._channel.close()
        folder, self._folder = self._folder, None
        if folder is not None:
            os.close(folder)


class Rotation:
    """Takes endpoints in turn, and pauses after each round in which none served."""

    def __init__(self, endpoints: Iterable[Endpoint]) -> None:
        # A string is iterable too, and would pass for a list of one-letter folders.
        self._endpoints: list[Endpoint] = [endpoints] if isinstance(endpoints, str) else list(endpoints)
        if not self._endpoints:
            raise ValueError("list at least one node")
        self._failures = 0

    @property
    def others(self) -> int:
        return len(self._endpoints) - 1

    def copy(self) -> "Rotation":
        return Rotation(self._endpoints)

    def connect(self, to_notice_ms: int = TO_NOTICE_MS) -> Connection:
        return Connection(self._endpoints[0], to_notice_ms)

    def served(self) -> None:
        self._failures = 0

    def failed(self) -> float:
        """Moves on from an endpoint that failed, and says how long to wait before using the next."""
        self._endpoints = self._endpoints[1:] + self._endpoints[:1]
        self._failures += 1
        rounds, within = divmod(self._failures, len(self._endpoints))
        return 0 if within else 0.01 * (1 << min(rounds, 4))
