"""Ages stay true when the client's clocks are slewed or stand still."""

import time
from collections.abc import Callable

import pytest
from conftest import Mesh
from test_client import batches
from test_leases import slow_line

from rankcast import Oldest, Publisher, Subscriber

TRUE_NS = time.clock_gettime_ns


def fake(monkeypatch: pytest.MonkeyPatch, lost_ns: Callable[[int], int]) -> None:
    """Makes each clock show so much less."""
    monkeypatch.setattr(time, "clock_gettime_ns", lambda clock: TRUE_NS(clock) - lost_ns(clock))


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


def test_a_stop_is_counted_in_the_age_of_what_was_unread(mesh: Mesh, monkeypatch: pytest.MonkeyPatch) -> None:
    def stop() -> None:
        began = TRUE_NS(time.CLOCK_MONOTONIC_RAW)
        fake(monkeypatch, lambda _: min(TRUE_NS(time.CLOCK_MONOTONIC_RAW) - began, 1_500_000_000))
        time.sleep(1.5)

    assert_wait_is_counted(mesh, stop)


@pytest.mark.xfail(raises=AssertionError, reason="known bug: a slow line hides the stop")
def test_so_it_is_for_what_was_on_a_slow_line(mesh: Mesh, monkeypatch: pytest.MonkeyPatch) -> None:
    with slow_line(mesh, monkeypatch) as line:
        began = TRUE_NS(time.CLOCK_MONOTONIC_RAW)
        fake(monkeypatch, lambda _: min(TRUE_NS(time.CLOCK_MONOTONIC_RAW) - began, 1_500_000_000))
        time.sleep(3.5)
        age = line.tenth().age
        # Allows for the moment since the age was worked out.
        assert age is None or age + 0.1 >= time.monotonic() - line.committed


def test_slewing_changes_no_age(mesh: Mesh, monkeypatch: pytest.MonkeyPatch) -> None:
    def slew() -> None:
        began, raw = TRUE_NS(time.CLOCK_MONOTONIC_RAW), time.CLOCK_MONOTONIC_RAW
        fake(monkeypatch, lambda clock: 0 if clock == raw else (TRUE_NS(raw) - began) // 12)

    assert_wait_is_counted(mesh, slew)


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
    assert batch.age is None or batch.age >= least


def test_a_wait_in_a_publisher_is_counted(mesh: Mesh) -> None:
    assert_wait_in_a_publisher_is_counted(mesh, lambda: None)


@pytest.mark.xfail(raises=AssertionError, reason="known bug: the batch looks younger by the stop")
def test_even_if_its_machine_stops_meanwhile(mesh: Mesh, monkeypatch: pytest.MonkeyPatch) -> None:
    def stop() -> None:
        began = TRUE_NS(time.CLOCK_MONOTONIC_RAW)
        fake(monkeypatch, lambda _: min(TRUE_NS(time.CLOCK_MONOTONIC_RAW) - began, 2_000_000_000))

    assert_wait_in_a_publisher_is_counted(mesh, stop)
