"""Ages stay true when the client's clocks are slewed or stand still."""

import ctypes
import os
import subprocess
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import Mesh, running_mesh
from test_client import batches
from test_leases import slow_line

from rankcast import Oldest, Publisher, Subscriber

SKEW = ctypes.CDLL(None)
"""Has the functions of skew.c, in a test that is `skewed`."""


def skewed(test: Callable[[Mesh], None]) -> Callable[..., None]:
    """Runs a test in a process of its own, with skew.c preloaded, and passes on how it failed."""

    def run(tmp_path: Path) -> None:
        shim, here = tmp_path / "skew.so", Path(__file__).parent
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, here / "skew.c"], check=True)
        program = f"import test_clocks; test_clocks.run_skewed({test.__name__!r}, {str(tmp_path)!r})"
        environment = os.environ | {"LD_PRELOAD": str(shim)}
        child = subprocess.run([sys.executable, "-B", "-c", program], cwd=here, env=environment)
        assert child.returncode != FAILED
        child.check_returncode()

    TESTS[test.__name__] = test
    return run


TESTS: dict[str, Callable[[Mesh], None]] = {}
FAILED = 3


def run_skewed(name: str, folder: str) -> None:
    del os.environ["LD_PRELOAD"]
    try:
        with running_mesh(Path(folder)) as mesh:
            TESTS[name](mesh)
    except AssertionError:
        traceback.print_exc()
        sys.exit(FAILED)


def assert_wait_is_counted(mesh: Mesh, disturb: Callable[[], None]) -> None:
    """Leaves a batch in the subscriber's buffer through the disturbance, and for 2 s after it."""
    with Publisher("test", [mesh / "source-1"]) as publisher:
        publisher.send(b"read")
        publisher.send(b"waits").result()
    committed = time.monotonic()
    with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber:
        batches(subscriber, 1)
        time.sleep(0.5)
        disturb()
        time.sleep(2)
        least = time.monotonic() - committed
        [batch] = batches(subscriber, 1)
    assert batch.payload == b"waits" and batch.age and batch.age >= least


@skewed
def test_a_stop_is_counted_in_the_age_of_what_was_unread(mesh: Mesh) -> None:
    def stop() -> None:
        SKEW.stop_clocks(1500)
        time.sleep(1.5)

    assert_wait_is_counted(mesh, stop)


@skewed
def test_a_stop_is_counted_in_the_age_of_what_was_on_a_slow_line(mesh: Mesh) -> None:
    with slow_line(mesh, pytest.MonkeyPatch()) as line:
        SKEW.stop_clocks(1500)
        time.sleep(3.5)
        age = line.tenth().age
        # Allows for the moment since the age was worked out.
        assert age is not None and age + 0.1 >= time.monotonic() - line.committed


@skewed
def test_slewing_changes_no_age(mesh: Mesh) -> None:
    assert_wait_is_counted(mesh, lambda: SKEW.slew_clocks(12))


def assert_wait_in_a_publisher_is_counted(mesh: Mesh, disturb: Callable[[], None]) -> None:
    """Leaves a batch in the publisher through the disturbance, as its source is down."""
    with Publisher("test", [mesh / "source-1"]) as publisher:
        mesh.kill("source-1")
        receipt = publisher.send(b"waits")
        sent = time.monotonic()
        disturb()
        time.sleep(2)
        mesh.start("source-1")
        receipt.result()
    least = time.monotonic() - sent
    with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber:
        [batch] = batches(subscriber, 1)
    assert batch.age is not None and batch.age >= least


def test_a_wait_in_a_publisher_is_counted(mesh: Mesh) -> None:
    assert_wait_in_a_publisher_is_counted(mesh, lambda: None)


@skewed
def test_a_wait_in_a_publisher_is_counted_though_its_machine_stops(mesh: Mesh) -> None:
    assert_wait_in_a_publisher_is_counted(mesh, lambda: SKEW.stop_clocks(2000))
