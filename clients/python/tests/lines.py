"""Ways to a node that a test can cut, delay or doctor."""

import contextlib
import os
import queue
import socket
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeAlias

from conftest import Mesh

Fields: TypeAlias = list[tuple[int, int | bytes]]
"""A protobuf message that has only varints and delimited fields, by their numbers in rankcast.proto."""
Doctor: TypeAlias = Callable[[Fields], Fields]
"""Changes a reply, or raises `ConnectionError` to cut the line."""


def decode(message: bytes) -> Fields:
    rest, fields = iter(message), Fields()

    def varint() -> int:
        value = 0
        for place, byte in enumerate(rest):
            value |= (byte & 127) << 7 * place
            if byte < 128:
                break
        return value

    while tag := varint():
        assert tag & 7 in (0, 2)
        value = varint()
        fields.append((tag >> 3, bytes(next(rest) for _ in range(value)) if tag & 7 else value))
    return fields


def encode(fields: Fields) -> bytes:
    def varint(value: int) -> bytes:
        return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)

    return b"".join(
        varint(number << 3) + varint(value)
        if isinstance(value, int)
        else varint(number << 3 | 2) + varint(len(value)) + value
        for number, value in fields
    )


def _spawn(work: Callable[..., None], *arguments: object) -> None:
    def run() -> None:
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=run, daemon=True).start()


def _end(*ends: socket.socket) -> None:
    for end in ends:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def _carry(
    source: socket.socket,
    sink: socket.socket,
    delay: Callable[[], float],
    rate: Callable[[], int | None] = lambda: None,
) -> None:
    flying = queue.SimpleQueue[tuple[float, bytes]]()

    def land() -> None:
        for due, data in iter(flying.get, (0, b"")):
            time.sleep(max(0, due - time.monotonic()))
            while (step := (rate() or 0) // 10) and len(data) > step:
                sink.sendall(data[:step])
                data = data[step:]
                time.sleep(0.1)
            sink.sendall(data)
        _end(sink)

    _spawn(land)
    try:
        while data := source.recv(65_536):
            flying.put((time.monotonic() + delay(), data))
    finally:
        flying.put((0, b""))


class Line:
    """Leads from the socket `path` to a node. Each reply passes through `doctor`, once that is set."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.doctor: Doctor | None = None
        self.request_delay = 0.0
        self.request_bytes_a_second: int | None = None
        self.ends: list[socket.socket] = []

    def cut(self) -> None:
        """Breaks the connections that it has. It takes new ones."""
        _end(*self.ends)

    def carry_replies(self, node: socket.socket, client: socket.socket) -> None:
        try:
            with node.makefile("rb") as frames:
                while head := frames.read(9):
                    body = frames.read(int.from_bytes(head[:3]))
                    if head[3] == 0 and (doctor := self.doctor):
                        body = b"".join(_doctored(body, doctor))
                    client.sendall(len(body).to_bytes(3) + head[3:] + body)
        finally:
            _end(node, client)


def _doctored(data: bytes, doctor: Doctor) -> Iterator[bytes]:
    while data:
        end = 5 + int.from_bytes(data[1:5])
        assert end <= len(data), "a reply spans frames"
        reply, data = encode(doctor(decode(data[5:end]))), data[end:]
        yield len(reply).to_bytes(5) + reply


@contextlib.contextmanager
def line_to(mesh: Mesh, name: str) -> Iterator[Line]:
    with contextlib.ExitStack() as stack:
        # A socket's path must be short.
        stack.callback(os.close, folder := os.open(mesh.root, os.O_PATH))
        line, short = Line(mesh / "line.sock"), f"/proc/self/fd/{folder}"
        listener = stack.enter_context(socket.create_server(f"{short}/line.sock", family=socket.AF_UNIX))

        def accept() -> None:
            while True:
                client, node = listener.accept()[0], socket.socket(socket.AF_UNIX)
                line.ends += client, node
                node.connect(f"{short}/{name}/api.sock")
                _spawn(_carry, client, node, lambda: line.request_delay, lambda: line.request_bytes_a_second)
                _spawn(line.carry_replies, node, client)

        _spawn(accept)
        try:
            yield line
        finally:
            _end(listener, *line.ends)


@contextlib.contextmanager
def long_line(port: int, round_trip: float) -> Iterator[int]:
    """A TCP port that is so far from another. Only TCP's own handshake is not delayed."""

    def join(client: socket.socket) -> None:
        node = socket.create_connection(("127.0.0.1", port))
        _spawn(_carry, client, node, lambda: round_trip / 2)
        _spawn(_carry, node, client, lambda: round_trip / 2)

    def accept() -> None:
        while True:
            _spawn(join, listener.accept()[0])

    with socket.create_server(("127.0.0.1", 0)) as listener:
        _spawn(accept)
        try:
            yield listener.getsockname()[1]
        finally:
            _end(listener)
