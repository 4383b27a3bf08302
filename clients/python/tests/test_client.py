import asyncio
import math
import os
import pickle
import signal
import threading
import time
from concurrent.futures import Future, as_completed
from dataclasses import replace
from itertools import islice

import pytest
from conftest import Mesh

import rankcast
from rankcast import Batch, Begin, Client, Now, Oldest, Position, Publisher, State, StateChange, Subscriber


def batches(subscriber: Subscriber, count: int) -> list[Batch]:
    return list(islice((event for event in subscriber if isinstance(event, Batch)), count))


def test_batches_arrive_exactly_and_in_order(mesh: Mesh) -> None:
    sent = [os.urandom(size) for size in (1, 100, 4096, rankcast.MAX_BATCH_BYTES) * 25]
    with Publisher("test", [mesh / "source-1"], window=16) as publisher:
        receipts = [publisher.send(payload) for payload in sent]
    assert [receipt.result() for receipt in receipts] == list(range(1, 101))
    with Subscriber([mesh / "receiver-1"], [Oldest("north")], headers=True) as subscriber:
        got = batches(subscriber, 100)
    assert [batch.payload for batch in got] == sent
    assert all(batch.header and not batch.stale for batch in got)

    with Subscriber([mesh / "receiver-2"], [Position.parse(str(got[49].position))]) as subscriber:
        assert [batch.payload for batch in batches(subscriber, 50)] == sent[50:]
    with Client(mesh / "source-1") as source:
        assert (source.last_request("test"), source.outcome("test", 100)) == (100, 100)
        with pytest.raises(rankcast.NotSent):
            source.outcome("test", 101)


def test_age_runs_from_the_call_through_a_takeover(mesh: Mesh) -> None:
    with Publisher("test", [mesh / "source-1", mesh / "standby-1"]) as publisher:
        mesh.kill("source-1")
        publisher.send(b"late", valid_for=1)
        time.sleep(1.5)
        with Client(mesh / "standby-1") as standby:
            standby.takeover()
        publisher.send(b"prompt", valid_for=60)
    with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber:
        late, prompt = batches(subscriber, 2)
    assert late.stale and late.age and late.age >= 1.5
    assert not prompt.stale and prompt.age and prompt.age < late.age


def test_batches_of_another_program_with_the_same_id_never_pass_for_a_retry(mesh: Mesh) -> None:
    with Publisher("shared", [mesh / "source-1"], give_up_after=100) as first:
        mesh.nodes["source-1"].send_signal(signal.SIGSTOP)
        receipts = [first.send(payload) for payload in (b"a", b"b")]
        with Client(mesh / "standby-1") as standby:
            standby.takeover()
        # So many that the next writer is not told what the first of these held.
        for id, count in ("shared", 2), ("busy", 4100):
            with Publisher(id, [mesh / "standby-1"]) as other:
                for _ in range(count):
                    other.send(b"other")
        mesh.kill("source-1")
        mesh.start("source-1")
        with Client(mesh / "source-1") as source:
            source.takeover()
    assert all(receipt.exception() for receipt in receipts)


def test_a_publisher_fails_over_and_sends_nothing_twice(mesh: Mesh) -> None:
    sent = [b"%d" % number for number in range(200)]
    with Publisher("test", [mesh / "source-1", mesh / "standby-1"]) as publisher:
        receipts = [publisher.send(payload) for payload in sent[:100]]
        receipts[10].result()
        mesh.nodes["source-1"].send_signal(signal.SIGSTOP)
        receipts += [publisher.send(payload) for payload in sent[100:]]
        with Client(mesh / "standby-1") as standby:
            standby.takeover()
    assert receipts[-1].result() == 200
    with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber:
        assert [batch.payload for batch in batches(subscriber, 200)] == sent


def test_a_publisher_that_gives_up_says_what_is_in_doubt(mesh: Mesh) -> None:
    with Publisher("test", [mesh / "source-1"], give_up_after=5) as publisher:
        publisher.send(b"first").result()
        mesh.nodes["source-1"].send_signal(signal.SIGSTOP)
        with pytest.raises(rankcast.Unknown):
            publisher.send(b"in doubt").result()
        with pytest.raises(rankcast.NotSent):
            publisher.send(b"too late")


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_subscriber_goes_on_at_another_receiver(mesh: Mesh, fault: signal.Signals) -> None:
    with (
        Publisher("test", [mesh / "source-1"]) as publisher,
        Subscriber([mesh / "receiver-1", mesh / "receiver-2"], [Oldest("north")]) as subscriber,
    ):
        publisher.send(b"before").result()
        assert batches(subscriber, 1)[0].payload == b"before"
        mesh.nodes["receiver-1"].send_signal(fault)
        publisher.send(b"after").result()
        events = [next(subscriber)]
        while not isinstance(events[-1], Batch):
            events.append(next(subscriber))
    assert events[-1].payload == b"after"
    assert not any(isinstance(event, Begin) for event in events)


def test_a_lost_receiver_shows_as_silence(mesh: Mesh) -> None:
    with Subscriber([mesh / "receiver-1"], [Now("north")]) as subscriber:
        assert StateChange("north", State.LIVE) in subscriber
        mesh.kill("receiver-1")
        assert StateChange("north", State.SILENT) in subscriber
        mesh.start("receiver-1")
        assert StateChange("north", State.LIVE) in subscriber


def test_a_batch_goes_stale_while_it_waits_to_be_read(mesh: Mesh) -> None:
    with (
        Publisher("test", [mesh / "source-1"]) as publisher,
        Subscriber([mesh / "receiver-1"], [Now("north")]) as subscriber,
    ):
        assert StateChange("north", State.LIVE) in subscriber
        publisher.send(b"urgent", valid_for=1).result()
        publisher.send(b"lasting", valid_for=600).result()
        time.sleep(1.1)
        assert [batch.stale for batch in batches(subscriber, 2)] == [True, False]


def test_bad_requests_name_their_cause(mesh: Mesh) -> None:
    with Publisher("test", [mesh / "source-1"]) as publisher:
        for payload in (b"", bytes(rankcast.MAX_BATCH_BYTES + 1)):
            with pytest.raises(rankcast.NotSent, match="1 to 49152"):
                publisher.send(payload)
        assert publisher.send(b"fine").result() == 1
    with pytest.raises(rankcast.Refused, match="not a source"):
        Publisher("test", [mesh / "relay-1"])

    foreign = Position("00" * 16, "north", 1)
    for start, cause in [(foreign, "from deployment"), (replace(foreign, deployment="?"), "damaged")]:
        with pytest.raises(rankcast.Refused, match=cause):
            next(Subscriber([mesh / "receiver-1"], [start]))
    with pytest.raises(rankcast.Refused, match="it takes north"):
        next(Subscriber([mesh / "receiver-1"], [Now("south")]))


@pytest.mark.parametrize("receivers", [["receiver-1"], ["nowhere", "receiver-1"]])
def test_now_is_when_the_subscriber_is_made(mesh: Mesh, receivers: list[str]) -> None:
    with Publisher("test", [mesh / "source-1"]) as publisher:
        publisher.send(b"before").result()
        with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber:
            batches(subscriber, 1)
        with Subscriber([mesh / name for name in receivers], [Now("north")]) as subscriber:
            publisher.send(b"after").result()
            # The start outlives its call.
            mesh.kill("receiver-1")
            mesh.start("receiver-1")
            threading.Timer(0.5, publisher.send, [b"last"]).start()
            assert next(event for event in subscriber if isinstance(event, Begin)).position.next == 2
            assert [batch.payload for batch in batches(subscriber, 2)] == [b"after", b"last"]


def test_a_subscriber_that_is_first_read_late_is_not_told_an_old_state(mesh: Mesh) -> None:
    with Subscriber([mesh / "receiver-1"], [Now("north")]) as prompt:
        assert StateChange("north", State.LIVE) in prompt
        with Subscriber([mesh / "receiver-1"], [Now("north")]) as late:
            mesh.kill("source-1")
            assert StateChange("north", State.SILENT) in prompt
            time.sleep(0.5)
            assert next(event for event in late if isinstance(event, StateChange)).state is State.SILENT


def test_events_are_whole_dataclasses(mesh: Mesh) -> None:
    with Publisher("test", [mesh / "source-1"]) as publisher:
        assert publisher.send(b"command", valid_for=math.inf).request == 1
        for bad in -1, math.nan:
            with pytest.raises(ValueError, match="0 s or more"):
                publisher.send(b"command", valid_for=bad)
    with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber:
        for kind in Begin, Batch:
            event = next(event for event in subscriber if isinstance(event, kind))
            assert pickle.loads(pickle.dumps(event)) == replace(event)


def test_a_receipt_is_a_future_that_cannot_be_cancelled(mesh: Mesh) -> None:
    async def awaited(receipt: Future[int | None]) -> int | None:
        return await asyncio.wrap_future(receipt)

    with Publisher("test", [mesh / "source-1"]) as publisher:
        mesh.nodes["source-1"].send_signal(signal.SIGSTOP)
        first, second = publisher.send(b"first"), publisher.send(b"second")
        assert first.running() and not first.cancel()
        assert vars(Future()).keys() <= vars(first).keys()
        with pytest.raises(TimeoutError):
            first.result(0.01)
        threading.Timer(0.1, mesh.nodes["source-1"].send_signal, [signal.SIGCONT]).start()
        assert {receipt.result() for receipt in as_completed([first, second])} == {1, 2}
        assert asyncio.run(awaited(publisher.send(b"third"))) == 3


def test_a_client_outlasts_its_node(mesh: Mesh) -> None:
    with Client(mesh / "source-1", timeout=1) as client:
        assert client.describe().streams == ("north",)
        mesh.nodes["source-1"].send_signal(signal.SIGSTOP)
        for _ in range(2):
            with pytest.raises(rankcast.Unavailable):
                client.describe()
        mesh.kill("source-1")
        mesh.start("source-1")
        assert client.describe().node == "source-1"
    with pytest.raises(rankcast.Refused, match="closed"):
        client.describe()


def test_warnings_go_to_the_log(mesh: Mesh, caplog: pytest.LogCaptureFixture) -> None:
    with Subscriber([mesh / "nowhere"], [Oldest("north")]) as subscriber:
        next(subscriber)
    assert "cannot reach a node" in caplog.text
    with Publisher("test", [mesh / "source-1"], give_up_after=5) as publisher:
        caplog.clear()
        mesh.kill("source-1")
        publisher.send(b"command")
    assert [(record.name, record.levelname) for record in caplog.records] == [
        ("rankcast", "WARNING"),
        ("rankcast", "ERROR"),
    ]


def test_a_late_reader_is_behind_though_new_batches_keep_coming(mesh: Mesh) -> None:
    with (
        Publisher("test", [mesh / "source-1"]) as publisher,
        Subscriber([mesh / "receiver-1"], [Now("north")]) as late,
    ):
        assert StateChange("north", State.LIVE) in late
        for _ in range(25):
            publisher.send(b"command").result()
            time.sleep(0.1)
        assert next(late) == StateChange("north", State.BEHIND)


def test_a_slow_reader_learns_of_a_silence_first(mesh: Mesh) -> None:
    silent = StateChange("north", State.SILENT)
    receivers, starts = [mesh / "receiver-1"], [Oldest("north")]
    with Subscriber(receivers, starts) as slow, Subscriber(receivers, starts) as prompt:
        assert StateChange("north", State.LIVE) in slow
        with Publisher("test", [mesh / "source-1"]) as publisher:
            for _ in range(300):
                publisher.send(b"command")
        batches(slow, 1)
        assert StateChange("north", State.LIVE) in prompt
        mesh.kill("source-1")
        assert silent in prompt
        time.sleep(1)
        assert next(slow) == silent
        assert [batch.seq for batch in batches(slow, 299)] == list(range(2, 301))
        mesh.start("source-1")
        assert StateChange("north", State.LIVE) in slow


@pytest.mark.parametrize("others", [[b"other"], [b"other", b"open isolator"]])
def test_no_batch_is_sent_behind_one_whose_number_another_program_took(
    mesh: Mesh, others: list[bytes]
) -> None:
    with Publisher("shared", [mesh / "source-1"], give_up_after=100) as first:
        mesh.nodes["source-1"].send_signal(signal.SIGSTOP)
        receipts = [first.send(step) for step in (b"open breaker", b"open isolator", b"close earth switch")]
        with Client(mesh / "standby-1") as standby:
            standby.takeover()
        with Publisher("shared", [mesh / "standby-1"]) as other:
            for payload in others:
                other.send(payload)
        mesh.kill("source-1")
        mesh.start("source-1")
        with Client(mesh / "source-1") as source:
            source.takeover()
    assert all(receipt.exception() for receipt in receipts)
    with Client(mesh / "source-1") as source:
        assert source.last_request("shared") == len(others)


def test_an_idle_publisher_outlasts_an_outage(mesh: Mesh) -> None:
    with Publisher("test", [mesh / "source-1"], give_up_after=5) as publisher:
        mesh.kill("source-1")
        time.sleep(6)
        mesh.start("source-1")
        Publisher("other", [mesh / "source-1"]).close()
        assert publisher.send(b"command").result() == 1


def test_a_publisher_that_returns_leaves_its_replacement_alone(mesh: Mesh) -> None:
    way = mesh / "way"
    way.symlink_to("source-1")
    with Publisher("shared", [way], give_up_after=100) as old:
        mesh.kill("source-1")
        receipt = old.send(b"old")
        with Client(mesh / "standby-1") as standby:
            standby.takeover()
        with Publisher("shared", [mesh / "standby-1"]) as new:
            new.send(b"new 1").result()
            way.unlink()
            way.symlink_to("standby-1")
            assert receipt.exception()
            assert new.send(b"new 2").result() == 2


def test_a_position_from_another_history_is_refused(mesh: Mesh) -> None:
    with Publisher("test", [mesh / "source-1"]) as publisher:
        for payload in (b"a", b"b", b"c"):
            publisher.send(payload).result()
    with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber:
        saved = Position.parse(str(batches(subscriber, 1)[0].position))
    assert saved.last and saved.last[0] == 1
    other = replace(saved, last=(1, saved.last[1] ^ 1))
    with Subscriber([mesh / "receiver-2"], [other]) as subscriber, pytest.raises(rankcast.Refused):
        batches(subscriber, 1)
    for start, payload in (saved, b"b"), (replace(other, next=3), b"c"):
        with Subscriber([mesh / "receiver-2"], [start]) as subscriber:
            assert batches(subscriber, 1)[0].payload == payload
