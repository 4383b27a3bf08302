"""Waiting until receivers have a batch."""

import pickle
import subprocess
import time

import pytest
from conftest import RANKCAST, Mesh
from lines import line_to

from rankcast import Batch, Gap, NotSent, Oldest, Passed, Publisher, Refused, Reply, Subscriber, Unconfirmed


def test_a_wait_lists_who_lacks_the_batch_and_can_be_taken_up_again(mesh: Mesh) -> None:
    mesh.kill("receiver-2")
    with Publisher("dispatch", [mesh / "source-1"]) as publisher:
        receipt = publisher.send(b"open")
    receipt.wait("receiver-1", timeout=50)
    with pytest.raises(Unconfirmed, match="batch 1 is not confirmed by receiver-2") as failure:
        receipt.wait(timeout=0.3)
    assert failure.value.lacking == ["receiver-2"]
    for nobody in ["nobody"], []:
        with pytest.raises(Refused):
            receipt.wait(nobody)
    mesh.start("receiver-2")
    receipt.wait(failure.value.lacking, timeout=50)


def test_a_batch_is_taken_once_its_consumer_acknowledges_it(mesh: Mesh) -> None:
    with (
        Publisher("dispatch", [mesh / "source-1"]) as publisher,
        Subscriber([mesh / "receiver-1"], [Oldest("north")], consumer="c") as subscriber,
    ):
        receipt = publisher.send(b"open")
        batch = next(event for event in subscriber if isinstance(event, Batch))
        with pytest.raises(Unconfirmed):
            receipt.wait("receiver-1", taken_by="c", timeout=0.5)
        subscriber.ack(batch.position)
        receipt.wait("receiver-1", taken_by="c", timeout=50)


def test_a_reply_reaches_the_publisher_and_the_first_one_stands(mesh: Mesh) -> None:
    with (
        Publisher("dispatch", [mesh / "source-1"]) as publisher,
        Subscriber([mesh / "receiver-1"], [Oldest("north")], consumer="c") as subscriber,
    ):
        receipt = publisher.send(b"open")
        batch = next(event for event in subscriber if isinstance(event, Batch))
        with pytest.raises(Refused, match="4096 bytes"):
            subscriber.reply(batch, bytes(4097))
        subscriber.reply(batch, bytes(4096))
        subscriber.reply(batch, b"again")
        expected = [Reply("receiver-1", "c", bytes(4096))]
        assert receipt.replies("receiver-1", timeout=50) == expected
        with pytest.raises(Unconfirmed) as failure:
            receipt.replies(timeout=2)
        assert (failure.value.lacking, failure.value.replies) == (["receiver-2"], expected)


def test_an_addressed_batch_is_passed_over_elsewhere_and_all_means_its_addressees(mesh: Mesh) -> None:
    mesh.kill("receiver-2")
    with Publisher("dispatch", [mesh / "source-1"]) as publisher:
        with pytest.raises(NotSent, match="nobody"):
            publisher.send(b"for nobody", to=[])
        publisher.send(b"for one", to="receiver-1").wait("all", timeout=50)
        publisher.send(b"for all").result()
    mesh.start("receiver-2")
    for passed, kind in (False, Batch), (True, Passed):
        with Subscriber([mesh / "receiver-2"], [Oldest("north")], passed=passed) as subscriber:
            first = next(event for event in subscriber if isinstance(event, Batch | Gap | Passed))
            assert (type(first), first.position.next) == (kind, 2 if passed else 3)


def test_a_batch_that_the_consumer_finds_too_old_is_not_taken(mesh: Mesh) -> None:
    with (
        Publisher("dispatch", [mesh / "source-1"]) as publisher,
        Subscriber([mesh / "receiver-1"], [Oldest("north")], consumer="c") as subscriber,
    ):
        # A receiver vouches that no earlier run had a batch only if it is clearly older than that.
        time.sleep(4)
        refused, taken = publisher.send(b"refused"), publisher.send(b"taken anyway")
        batches = (event for event in subscriber if isinstance(event, Batch))
        first, second = next(batches), next(batches)
        assert not first.is_fresh(max_age=0)
        assert not second.is_fresh(max_age=0)
        second.set_taken(True)
        subscriber.ack(second.position)
        with pytest.raises(Unconfirmed, match="not acted on at receiver-1") as failure:
            refused.wait("receiver-1", taken_by="c", timeout=50)
        assert failure.value.left_out == failure.value.lacking == ["receiver-1"]
        taken.wait("receiver-1", taken_by="c", timeout=50)
        assert pickle.loads(pickle.dumps(first)) == first


def test_a_job_is_not_resumed_for_other_addressees(mesh: Mesh) -> None:
    with Publisher("job", [mesh / "source-1"]) as publisher:
        publisher.send(b"open", to="receiver-1").result()
    with Publisher("job", [mesh / "source-1"]) as publisher:
        for other in "receiver-2", "all":
            with pytest.raises(Refused, match="other addressees"):
                publisher.skip_sent([b"open", b"close"], to=other)
        assert publisher.skip_sent([b"open", b"close"], to="receiver-1") == [b"close"]


def test_a_resumed_job_asks_about_its_earlier_batches_many_at_a_time(mesh: Mesh) -> None:
    count, trip = 400, 0.1
    with Publisher("job", [mesh / "source-1"]) as publisher:
        for _ in range(count):
            publisher.send(b"x")
    with line_to(mesh, "source-1") as line:
        line.request_delay = trip
        flags = ["--id", "job", "--resume", "--format", "lines", "--wait", "all"]
        command = [RANKCAST, "publish", "line.sock", *flags]
        subprocess.run(command, cwd=mesh.root, input=b"x\n" * count, check=True, timeout=count * trip / 2)
