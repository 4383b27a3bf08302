"""An exception from a signal's handler, wherever it strikes, loses nothing and leaves nothing stuck."""

import contextlib
import gc
import os
import random
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from itertools import count, islice
from pathlib import Path
from types import FrameType

import pytest
from conftest import Mesh
from lines import encode, line_to

from rankcast import (
    Batch,
    Client,
    Event,
    NotSent,
    Now,
    Oldest,
    Publisher,
    Refused,
    State,
    StateChange,
    Subscriber,
)
from rankcast._waiting import log_warnings

# More than the calls that it takes to hand out one batch.
PLACES = 60
# More than it takes to try a receiver, and to move on from it.
CONNECTING_PLACES = 250
# A generator that is dropped swallows the exception, and so does a finalizer.
UNSAFE = ("<genexpr>", "__del__")
MODULES = ("rankcast.", "threading", "concurrent")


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


def in_use() -> set[object]:
    """This process's threads, sockets and pipes."""
    names = set[str]()
    for descriptor in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            names.add(str(descriptor.readlink()))
    return {*threading.enumerate(), *(name for name in names if name.startswith(("socket:", "pipe:")))}


def assert_all_ends(before: set[object]) -> None:
    deadline = time.monotonic() + 30
    while left := in_use() - before:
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
    before = in_use()
    for place in range(CONNECTING_PLACES):
        with Subscriber([mesh / "nowhere", mesh / "receiver-1"], [Oldest("north")]) as subscriber:
            # It ends with the news that the first receiver is lost.
            is_interrupted(partial(next, subscriber), place, skip=UNSAFE)
            assert next(event for event in subscriber if isinstance(event, Batch)).seq == 1
        with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber:
            is_interrupted(partial(next, subscriber), place, skip=UNSAFE)
    assert_all_ends(before)


@pytest.mark.parametrize("failure", ["cut", "refusal"])
def test_a_subscriber_that_is_losing_its_call_is_not_left_live(mesh: Mesh, failure: str) -> None:
    """Only the call's leases would end `live` if the receiver then stood still."""
    with line_to(mesh, "receiver-1") as line:
        for place in count():
            line.doctor = None
            with Subscriber([line.path], [Oldest("north")]) as subscriber:
                watchdog = threading.Timer(30, subscriber.close)
                watchdog.start()
                assert StateChange("north", State.LIVE) in subscriber
                if failure == "cut":
                    line.cut()
                else:
                    line.doctor = lambda reply: [*reply, (1, encode([(1, b"not asked for"), (5, 3)]))]
                events: list[Event | None] = []

                def read(subscriber: Subscriber = subscriber, events: list[Event | None] = events) -> None:
                    for _ in range(2):
                        with contextlib.suppress(Refused):
                            events += [next(subscriber, None)]
                            return

                interrupted = is_interrupted(read, place, skip=UNSAFE)
                if not events:
                    read()
                watchdog.cancel()
                assert events == [StateChange("north", State.SILENT)], place
            # Later places only repeat the sleep.
            if not interrupted or place == 20:
                break
    assert place > 0


def test_a_lease_ends_though_every_read_is_interrupted(mesh: Mesh) -> None:
    with line_to(mesh, "receiver-1") as line, Subscriber([line.path], [Oldest("north")]) as subscriber:
        assert StateChange("north", State.LIVE) in subscriber
        # Only `as_of_us` and `heard_us` are left, so no lease is renewed.
        line.doctor = lambda reply: [field for field in reply if field[0] in (2, 30)]
        deadline, events = time.monotonic() + 30, list[Event]()
        for place in count():
            is_interrupted(lambda: events.extend(islice(subscriber, 1)), place % 20)
            if events or time.monotonic() > deadline:
                break
        assert events == [StateChange("north", State.SILENT)]


def test_a_subscriber_connects_though_every_wait_is_interrupted(mesh: Mesh) -> None:
    def strike(frame: FrameType, event: str, _: object) -> None:
        if event == "call" and frame.f_code is log_warnings.__code__:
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
    before = in_use()
    for step in (Client.describe, Client.close):
        for place in count():
            with Client(mesh / "source-1") as client:
                if not is_interrupted(partial(step, client), place, skip=UNSAFE):
                    break
                if step is Client.describe:
                    assert client.describe().node == "source-1"
        assert place > 0
    assert_all_ends(before)


def test_a_publisher_that_is_opening_leaves_no_call_behind(mesh: Mesh) -> None:
    before, opened = in_use(), list[Publisher]()
    for source in ("source-1", "nowhere"):
        for place in count():

            def open_one(sources: tuple[Path, ...] = (mesh / source, mesh / "source-1")) -> None:
                opened.append(Publisher("test", sources))

            interrupted = is_interrupted(open_one, place, skip=UNSAFE)
            while opened:
                opened.pop().close()
            assert_all_ends(before)
            if not interrupted:
                break
        assert place > 0


@pytest.mark.parametrize("step", ["send", "result", "done", "callback", "close", "skip_sent"])
def test_a_wait_that_is_interrupted_holds_up_no_batch(mesh: Mesh, step: str) -> None:
    before = in_use()
    for place in count():
        with Publisher(f"test-{place}", [mesh / "source-1"], window=1) as publisher:
            receipt = publisher.send(b"command")
            if step == "skip_sent":
                receipt.result()
            steps: dict[str, Callable[[], object]] = {
                "send": partial(publisher.send, b"behind a full window"),
                "result": receipt.result,
                "done": receipt.done,
                "callback": partial(receipt.add_done_callback, id),
                "close": publisher.close,
                "skip_sent": partial(publisher.skip_sent, [b"command"]),
            }
            interrupted = is_interrupted(steps[step], place, skip=UNSAFE)
        assert receipt.result(0)
        if not interrupted:
            break
    assert place > 0
    assert_all_ends(before)


@pytest.mark.parametrize("step", ["close", "send"])
def test_a_handler_may_use_the_publisher_within_send(mesh: Mesh, step: str) -> None:
    def is_struck(place: int) -> bool:
        def handler(frame: FrameType, event: str, _: object) -> None:
            if event in ("call", "c_return") and next(places) == place:
                publisher.close() if step == "close" else receipts.append(publisher.send(b"handler"))

        with Publisher(f"test-{place}", [mesh / "source-1"], window=1) as publisher:
            receipts, places = [publisher.send(b"command")], count()
            sys.setprofile(handler)
            try:
                receipts.append(publisher.send(b"behind a full window"))
            except NotSent:
                assert step == "close"
            finally:
                sys.setprofile(None)
        committed = sorted(receipt.request for receipt in receipts if receipt.result(0))
        assert committed == [*range(1, publisher.last_request + 1)]
        return next(places) > place

    assert next(place for place in count() if not is_struck(place)) > 0


def test_a_handler_may_close_the_publisher_within_result(mesh: Mesh) -> None:
    def is_struck(place: int) -> bool:
        def handler(frame: FrameType, event: str, _: object) -> None:
            if event in ("call", "c_return") and next(places) == place:
                publisher.close()

        with Publisher("test", [mesh / "source-1"]) as publisher:
            receipt, places = publisher.send(b"command"), count()
            sys.setprofile(handler)
            try:
                assert receipt.result()
            finally:
                sys.setprofile(None)
        return next(places) > place

    assert next(place for place in count() if not is_struck(place)) > 0


@pytest.mark.parametrize("step", ["open", "send", "result", "close", "skip_sent", "begin", "next", "call"])
def test_ctrl_c_ends_a_wait_that_lets_other_threads_run(mesh: Mesh, step: str) -> None:
    with (
        Publisher("test", [mesh / "source-1"], window=1) as publisher,
        Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber,
        Client(mesh / "source-1") as client,
    ):
        assert StateChange("north", State.LIVE) in subscriber
        mesh.nodes["source-1"].send_signal(signal.SIGSTOP)
        receipt = publisher.send(b"command")
        steps: dict[str, Callable[[], object]] = {
            "open": partial(Publisher, "other", [mesh / "source-1"]),
            "send": partial(publisher.send, b"behind a full window"),
            "result": receipt.result,
            "close": publisher.close,
            "skip_sent": partial(publisher.skip_sent, [b"command"]),
            "begin": partial(Subscriber, [mesh / "nowhere"], [Now("north")]),
            "next": partial(list, subscriber),
            "call": client.describe,
        }
        before = signal.signal(signal.SIGINT, signal.default_int_handler)
        with pytest.raises(KeyboardInterrupt):
            began = time.monotonic()
            threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGINT]).start()
            steps[step]()
        assert time.monotonic() - began < 2
        signal.signal(signal.SIGINT, before)
        mesh.nodes["source-1"].send_signal(signal.SIGCONT)
    assert (receipt.result(0), publisher.last_request) == (1, 1)


def test_real_signals_make_a_subscriber_skip_nothing(mesh: Mesh) -> None:
    armed, struck, seqs = False, 0, list[int]()

    def strike(*_: object) -> None:
        nonlocal armed
        if armed:
            armed = False
            raise InterruptedError

    with Publisher("test", [mesh / "source-1"]) as publisher:
        last = [publisher.send(b"command") for _ in range(3000)][-1].result()
    signal.signal(signal.SIGALRM, strike)
    with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber:
        while last not in seqs[-1:]:
            try:
                armed = True
                signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, 1e-4), 1e-3)
                for event in subscriber:
                    armed = False
                    seqs += [event.seq] if isinstance(event, Batch) else []
                    break
            except InterruptedError:
                struck += 1
    assert struck and seqs == [*range(1, 3001)]
