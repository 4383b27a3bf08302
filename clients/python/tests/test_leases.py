"""`live` ends on time, and ages stay true, when the receiver or the way to it stands still."""

import contextlib
import os
import socket
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import islice, pairwise
from pathlib import Path

import pytest
from conftest import Mesh
from lines import line_to

from rankcast import Batch, Oldest, Publisher, State, StateChange, Subscriber

LIVE, SILENT = StateChange("north", State.LIVE), StateChange("north", State.SILENT)
SILENCE = 3.5
PATIENCE = 60


@contextlib.contextmanager
def subscribe(endpoint: Path, state: StateChange = LIVE) -> Iterator[Subscriber]:
    """A subscriber that has reached this state, which ends if a test hangs."""
    with Subscriber([endpoint], [Oldest("north")]) as subscriber:
        watchdog = threading.Timer(PATIENCE, subscriber.close)
        watchdog.start()
        try:
            assert state in subscriber
            yield subscriber
        finally:
            watchdog.cancel()


def requests(client: socket.socket, node: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := client.recv(4096):
            node.sendall(data)


@pytest.fixture
def hold(mesh: Mesh, request: pytest.FixtureRequest) -> Iterator[threading.Event]:
    """Serves `held.sock`, which leads to receiver-1 by default. While it is set, only pings are answered."""
    holding, folder = threading.Event(), os.open(mesh.root, os.O_PATH)
    short = f"/proc/self/fd/{folder}"

    def replies(listener: socket.socket, node: socket.socket) -> None:
        with contextlib.suppress(OSError), listener.accept()[0] as client, node.makefile("rb") as frames:
            threading.Thread(target=requests, args=[client, node], daemon=True).start()
            held = b""
            while head := frames.read(9):
                frame = head + frames.read(int.from_bytes(head[:3]))
                if head[3] == 0:
                    held += frame
                else:
                    client.sendall(frame)
                if not holding.is_set():
                    client.sendall(held)
                    held = b""

    with (
        socket.create_server(f"{short}/held.sock", family=socket.AF_UNIX) as listener,
        socket.socket(socket.AF_UNIX) as node,
    ):
        node.connect(f"{short}/{getattr(request, 'param', 'receiver-1')}/api.sock")
        os.close(folder)
        threading.Thread(target=replies, args=[listener, node], daemon=True).start()
        yield holding


def test_replies_that_are_held_up_keep_nothing_live(mesh: Mesh, hold: threading.Event) -> None:
    with subscribe(mesh / "held.sock") as subscriber:
        hold.set()
        assert SILENT in subscriber
        hold.clear()
        assert LIVE in subscriber

        hold.set()
        with Publisher("test", [mesh / "source-1"]) as publisher:
            publisher.send(b"command", valid_for=1).result()
        committed = time.monotonic()
        assert SILENT in subscriber
        mesh.kill("source-1")
        time.sleep(SILENCE)
        hold.clear()
        least, batch = time.monotonic() - committed, next(subscriber)
        assert isinstance(batch, Batch) and batch.stale and batch.age and batch.age >= least


@pytest.mark.parametrize("hold", ["source-1"], indirect=True)
def test_a_publisher_whose_replies_are_held_up_stamps_a_batch_by_its_last_reading(
    mesh: Mesh, hold: threading.Event
) -> None:
    with subscribe(mesh / "receiver-1") as subscriber, Publisher("test", [mesh / "held.sock"]) as publisher:
        hold.set()
        time.sleep(2.5)
        receipt = publisher.send(b"command")
        sent = time.monotonic()
        time.sleep(0.5)
        age = next(event for event in subscriber if isinstance(event, Batch)).age
        assert age is not None and 0.5 <= age < time.monotonic() - sent + 2
        hold.clear()
        assert receipt.result() == 1


def test_a_reader_that_is_away_for_longer_than_a_lease_stays_live(mesh: Mesh) -> None:
    with subscribe(mesh / "receiver-1") as subscriber:
        time.sleep(SILENCE + 1)
        threading.Timer(1, subscriber.close).start()
        assert list(subscriber) == []


@dataclass
class SlowLine:
    subscriber: Subscriber
    committed: float
    """When the whole job had been."""
    has_ended: Callable[[], bool]

    def tenth(self) -> Batch:
        return next(event for event in self.subscriber if isinstance(event, Batch) and event.seq == 10)


@contextlib.contextmanager
def slow_line(mesh: Mesh, monkeypatch: pytest.MonkeyPatch) -> Iterator[SlowLine]:
    """A subscriber that has been told `silent`, on a line that ends before a job has crossed it."""
    job, carried, line_bytes = [bytes(48_000)] * 40, 0, 30 * 48_000
    with Publisher("test", [mesh / "source-1"]) as publisher:
        for batch in job:
            publisher.send(batch).result()
    committed = time.monotonic()
    with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber:
        next(event for event in subscriber if isinstance(event, Batch) and event.seq == len(job))

    def accept(listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while carried < line_bytes:
                threading.Thread(target=replies, args=[listener.accept()[0]], daemon=True).start()

    def replies(client: socket.socket) -> None:
        nonlocal carried
        with contextlib.suppress(OSError), client, socket.socket(socket.AF_UNIX) as node:
            node.connect("receiver-1/api.sock")
            threading.Thread(target=requests, args=[client, node], daemon=True).start()
            while carried < line_bytes and (data := node.recv(10_000)):
                carried += len(data)
                client.sendall(data)
                time.sleep(0.1)
            client.shutdown(socket.SHUT_RDWR)

    # A socket's path must be short.
    monkeypatch.chdir(mesh.root)
    with socket.create_server("slow.sock", family=socket.AF_UNIX) as listener:
        threading.Thread(target=accept, args=[listener], daemon=True).start()
        with subscribe(mesh / "slow.sock", SILENT) as subscriber:
            yield SlowLine(subscriber, committed, lambda: carried >= line_bytes)


def test_a_batch_that_has_crossed_a_slow_line_does_not_wait_for_those_behind_it(
    mesh: Mesh, monkeypatch: pytest.MonkeyPatch
) -> None:
    with slow_line(mesh, monkeypatch) as line:
        assert line.tenth().age is not None, "a slow line must cost no batch its age"
        assert not line.has_ended()


def test_a_far_reader_works_through_a_backlog_without_stopping_for_each_answer(mesh: Mesh) -> None:
    with Publisher("job", [mesh / "source-1"]) as publisher:
        for _ in range(100):
            publisher.send(b"command")
    with line_to(mesh, "receiver-1") as line:
        line.request_delay = 0.8
        with Subscriber([line.path], [Oldest("north")]) as subscriber:
            times = []
            for _ in islice((it for it in subscriber if isinstance(it, Batch)), 100):
                times.append(time.monotonic())
                time.sleep(0.05)
    # Stopping after every 250 ms of work makes about twenty.
    assert sum(later - earlier > 0.5 for earlier, later in pairwise(times)) < 8
