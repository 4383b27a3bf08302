"""An exception from a signal's handler, wherever it strikes, loses nothing and leaves nothing stuck."""

import faulthandler
import sys
import time
from collections.abc import Callable, Iterator
from itertools import count
from types import FrameType

import pytest
from conftest import Mesh

from rankcast import Batch, Oldest, Publisher, Subscriber

# More than the calls that it takes to hand out one batch.
PLACES = 60


@pytest.fixture(autouse=True)
def no_hang() -> Iterator[None]:
    faulthandler.dump_traceback_later(120, exit=True)
    yield
    faulthandler.cancel_dump_traceback_later()


def is_interrupted(work: Callable[[], object], place: int) -> bool:
    """Raises where Python would run a handler: as a function begins, or as a built-in one returns."""
    places = count()

    def strike(frame: FrameType, event: str, _: object) -> None:
        if event in ("call", "c_return") and frame.f_code.co_filename != __file__ and next(places) == place:
            raise InterruptedError

    sys.setprofile(strike)
    try:
        work()
    except InterruptedError:
        return True
    finally:
        sys.setprofile(None)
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


def test_a_publisher_still_settles_every_batch(mesh: Mesh) -> None:
    for place in count():
        with Publisher("test", [mesh / "source-1"]) as publisher:
            if not is_interrupted(lambda: publisher.send(b"command"), place):
                break
    assert place > 0
