"""An exception from a signal's handler, wherever it strikes, loses nothing and leaves nothing stuck."""

import contextlib
import gc
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from itertools import count
from pathlib import Path
from types import FrameType

import pytest
from conftest import Mesh

from rankcast import (
    Batch,
    Client,
    Event,
    Oldest,
    Publisher,
    Refused,
    State,
    StateChange,
    Subscriber,
    Unavailable,
)
from rankcast._threads import Cue

# More than the calls that it takes to hand out one batch.
PLACES = 60
# More than it takes to try a receiver, and to move on from it.
CONNECTING_PLACES = 250
# A generator that is dropped swallows the exception, and so does a finalizer.
UNSAFE = ("<genexpr>", "__del__")
MODULES = ("rankcast.", "threading", "grpc", "concurrent")


@pytest.fixture(autouse=True)
def no_hang() -> Iterator[None]:
    before = signal.signal(signal.SIGALRM, lambda *_: pytest.fail("it hangs"))
    signal.setitimer(signal.ITIMER_REAL, 300, 5)
    yield
    signal.setitimer(signal.ITIMER_REAL, 0)
    signal.signal(signal.SIGALRM, before)


def is_interrupted(work: Callable[[], object], place: int, skip: tuple[str, ...] = ()) -> bool:
    """Raises where Python would run a handler: as a function begins, or as a built-in one returns."""
    places = count()

    def strike(frame: FrameType, event: str, _: object) -> None:
        module = frame.f_globals.get("__name__", "")
        is_ours = module.startswith(MODULES) and {module, frame.f_code.co_name}.isdisjoint(skip)
        if event in ("call", "c_return") and is_ours and next(places) == place:
            raise InterruptedError

    # A finalizer would swallow the exception.
    gc.disable()
    sys.setprofile(strike)
    try:
        with contextlib.suppress(InterruptedError):
            work()
    finally:
        sys.setprofile(None)
        gc.enable()
    # A library may have swallowed it.
    return next(places) > place


def assert_threads_end(before: set[threading.Thread]) -> None:
    deadline = time.monotonic() + 30
    while left := set(threading.enumerate()) - before:
        assert time.monotonic() < deadline, left
        time.sleep(0.02)


def test_a_subscriber_skips_no_batch_and_makes_none_look_young(mesh: Mesh) -> None:
    with Publisher("test", [mesh / "source-1"]) as publisher:
        receipts = [publisher.send(b"command") for _ in range(3 * PLACES)]
    sent_by = time.monotonic()
    batches: list[Batch] = []
    with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber:

        def read() -> None:
            asked, event = time.monotonic(), next(subscriber)
            if isinstance(event, Batch):
                assert event.age is None or event.age >= asked - sent_by
                batches.append(event)

        for place in range(PLACES):
            had = len(batches)
            while len(batches) == had:
                read()
            if is_interrupted(read, place):
                time.sleep(0.05)
    assert [batch.seq for batch in batches] == [receipt.result() for receipt in receipts[: len(batches)]]


def test_a_subscriber_that_is_connecting_forgets_no_receiver_and_leaves_no_call_behind(mesh: Mesh) -> None:
    with Publisher("test", [mesh / "source-1"]) as publisher:
        publisher.send(b"command")
    before = set(threading.enumerate())
    for place in range(CONNECTING_PLACES):
        with Subscriber([mesh / "nowhere", mesh / "receiver-1"], [Oldest("north")]) as subscriber:
            # It ends with the news that the first receiver is lost.
            is_interrupted(partial(next, subscriber), place, skip=UNSAFE)
            assert sum(reading._receivers.others for reading in subscriber._readings) == 1
            assert next(event for event in subscriber if isinstance(event, Batch)).seq == 1
        with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber:
            is_interrupted(partial(next, subscriber), place, skip=UNSAFE)
    assert_threads_end(before)


@pytest.mark.parametrize("failure", [Unavailable, Refused, InterruptedError])
def test_a_subscriber_that_is_losing_its_call_is_not_left_live(mesh: Mesh, failure: type[Exception]) -> None:
    """Only the call's leases would end `live` if the receiver then stood still."""

    def fail(*_: object) -> None:
        raise failure

    for place in count():
        with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber:
            watchdog = threading.Timer(30, subscriber.close)
            watchdog.start()
            assert StateChange("north", State.LIVE) in subscriber
            subscriber._readings[0]._intake.poll = fail  # type: ignore[union-attr, method-assign]
            events: list[Event | None] = []

            def read(subscriber: Subscriber = subscriber, events: list[Event | None] = events) -> None:
                for _ in range(2):
                    with contextlib.suppress(failure):
                        events += [next(subscriber, None)]
                        return

            interrupted = is_interrupted(read, place, skip=UNSAFE)
            if not events:
                read()
            watchdog.cancel()
            assert events == [StateChange("north", State.SILENT)], place
        if not interrupted:
            break
    assert place > 0


def test_a_subscriber_connects_though_every_wait_is_interrupted(mesh: Mesh) -> None:
    def strike(frame: FrameType, event: str, _: object) -> None:
        if event == "call" and frame.f_code is Cue.take.__code__:
            raise InterruptedError

    deadline, event = time.monotonic() + 30, None
    with Subscriber([mesh / "nowhere", mesh / "receiver-1"], [Oldest("north")]) as subscriber:
        while event != StateChange("north", State.LIVE):
            assert time.monotonic() < deadline
            sys.setprofile(strike)
            try:
                event = next(subscriber)
            except InterruptedError:
                time.sleep(0.01)
            finally:
                sys.setprofile(None)


def test_a_publisher_still_settles_every_batch(mesh: Mesh) -> None:
    for place in count():
        with Publisher("test", [mesh / "source-1"]) as publisher:
            if not is_interrupted(lambda: publisher.send(b"command"), place):
                break
    assert place > 0


def test_a_client_goes_on_and_closes(mesh: Mesh) -> None:
    before = set(threading.enumerate())
    for step in (Client.describe, Client.close):
        for place in count():
            with Client(mesh / "source-1") as client:
                if not is_interrupted(partial(step, client), place, skip=UNSAFE):
                    break
                if step is Client.describe:
                    assert client.describe().node == "source-1"
        assert place > 0
    assert_threads_end(before)


def test_a_publisher_that_is_opening_leaves_no_call_behind(mesh: Mesh) -> None:
    before, opened = set(threading.enumerate()), list[Publisher]()
    for source in ("source-1", "nowhere"):
        for place in count():

            def open_one(sources: tuple[Path, ...] = (mesh / source, mesh / "source-1")) -> None:
                opened.append(Publisher("test", sources))

            interrupted = is_interrupted(open_one, place, skip=UNSAFE)
            while opened:
                opened.pop().close()
            assert_threads_end(before)
            if not interrupted:
                break
        assert place > 0


@pytest.mark.parametrize("step", ["send", "result", "done", "close", "skip_sent"])
def test_a_wait_that_is_interrupted_holds_up_no_batch(mesh: Mesh, step: str) -> None:
    before = set(threading.enumerate())
    for place in count():
        with Publisher(f"test-{place}", [mesh / "source-1"], window=1) as publisher:
            receipt = publisher.send(b"command")
            if step == "skip_sent":
                receipt.result()
            steps: dict[str, Callable[[], object]] = {
                "send": partial(publisher.send, b"behind a full window"),
                "result": receipt.result,
                "done": receipt.done,
                "close": publisher.close,
                "skip_sent": partial(publisher.skip_sent, [b"command"]),
            }
            interrupted = is_interrupted(steps[step], place, skip=UNSAFE)
        assert receipt.result(0)
        if not interrupted:
            break
    assert place > 0
    assert_threads_end(before)


def test_a_handler_that_closes_the_publisher_within_send_does_not_hang(mesh: Mesh) -> None:
    def handler(frame: FrameType, event: str, _: object) -> None:
        if event == "call" and frame.f_code.co_name == "_offer":
            publisher.close()

    with Publisher("test", [mesh / "source-1"]) as publisher:
        sys.setprofile(handler)
        try:
            with pytest.raises(Refused, match="handler"):
                publisher.send(b"command")
        finally:
            sys.setprofile(None)
