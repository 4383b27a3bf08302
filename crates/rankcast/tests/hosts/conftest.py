"""Real nodes on machines with faults. Each test takes a network namespace. `.ci/hosts` runs them."""

import ctypes
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from grid import Grid, sh

CLONE_NEWNET = 0x40000000


@pytest.fixture
def grid(tmp_path: Path) -> Iterator[Grid]:
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "run this under `unshare --map-root-user`"
    sh("ip link set lo up")
    with ExitStack() as stack:
        yield Grid(tmp_path / "grid", stack)
