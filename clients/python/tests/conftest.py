"""A real mesh for each test. `RANKCAST` names the binary, unless it is on the path."""

import contextlib
import itertools
import os
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from rankcast import Client, Unavailable

RANKCAST = os.environ.get("RANKCAST", "rankcast")
MESHES = itertools.count()


class Mesh:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}

    def __truediv__(self, name: str) -> Path:
        return self.root / name

    def command(self, name: str) -> list[str | Path]:
        return [RANKCAST, "node", "--parent", str(os.getpid()), self / name]

    def start(self, *names: str) -> None:
        for name in names:
            self.nodes[name] = subprocess.Popen(self.command(name))
        for name in names:
            while not self._answers(name):
                assert self.nodes[name].poll() is None, f"{name} did not start"
                time.sleep(0.02)

    def kill(self, *names: str) -> None:
        for name in names:
            node = self.nodes.pop(name)
            node.kill()
            node.wait()

    @staticmethod
    def free_port() -> int:
        with socket.create_server(("127.0.0.1", 0)) as server:
            return int(server.getsockname()[1])

    def _answers(self, name: str) -> bool:
        try:
            with Client(self / name) as client:
                return client.describe().node == name
        except Unavailable:
            return False


@contextlib.contextmanager
def running_mesh(folder: Path, *flags: str) -> Iterator[Mesh]:
    # Too deep for a socket address, and with characters that a URI would misread.
    mesh = Mesh(folder / ("deep %41 #?" * 10))
    # No other test uses this address, so ports stay free while a node is down.
    address = f"127.{next(MESHES) % 255 + 1}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
    flags = ("--address", address, "--manual-failover", *flags)
    subprocess.run([RANKCAST, "init", mesh.root, *flags], check=True)
    try:
        mesh.start(*(config.parent.name for config in mesh.root.glob("*/node.toml")))
        yield mesh
    finally:
        mesh.kill(*mesh.nodes)


@pytest.fixture
def mesh(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Mesh]:
    with running_mesh(tmp_path, *getattr(request, "param", [])) as mesh:
        yield mesh
