"""An exception from a signal's handler, wherever it strikes, loses nothing and leaves nothing stuck."""

import gc
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from itertools import count
from types import FrameType

from conftest import Mesh

from rankcast import Batch, Oldest, Publisher, Subscriber

# More than the calls that it takes to hand out one batch.
PLACES = 60
# More than it takes to try a receiver, and to move on from it.
CONNECTING_PLACES = 250
# A generator that is dropped swallows the exception, and Python's own start of a thread may replace it.
UNSAFE = ("<genexpr>", "threading")


def is_interrupted(work: Callable[[], object], place: int, skip: tuple[str, ...] = ()) -> bool:
    """Raises where Python would run a handler: as a function begins, or as a built-in one returns."""
    places = count()

    def strike(frame: FrameType, event: str, _: object) -> None:
        module = frame.f_globals.get("__name__", "")
        is_ours = module.startswith(("rankcast.", "threading")) and {module, frame.f_code.co_name}.isdisjoint(
            skip
        )
        if event in ("call", "c_return") and is_ours and next(places) == place:
            raise InterruptedError

    # A finalizer would swallow the exception.
    gc.disable()
    sys.setprofile(strike)
    try:
        work()
    except InterruptedError:
        return True
    finally:
        sys.setprofile(None)
        gc.enable()
    return False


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
    for thread in filter(threading.Thread.is_alive, set(threading.enumerate()) - before):
        thread.join(30)
        assert not thread.is_alive(), thread.name


def test_a_publisher_still_settles_every_batch(mesh: Mesh) -> None:
    for place in count():
        with Publisher("test", [mesh / "source-1"]) as publisher:
            if not is_interrupted(lambda: publisher.send(b"command"), place):
                break
    assert place > 0
