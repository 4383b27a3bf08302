"""Named consumers."""

import dataclasses
import json
import subprocess
import sys

import pytest
from conftest import Mesh

from rankcast import (
    Batch,
    Begin,
    NewConsumer,
    Now,
    Oldest,
    Position,
    Publisher,
    Refused,
    Subscriber,
    Unavailable,
)

# It acknowledges one batch, and is killed with the next in hand.
KILLED = """
import os, sys
from rankcast import Batch, Oldest, Subscriber

subscriber = Subscriber([sys.argv[1]], [Oldest("north")], consumer="c")
batches = (event for event in subscriber if isinstance(event, Batch))
subscriber.ack(next(batches).position)
subscriber.flush()
next(batches)
os.kill(os.getpid(), 9)
"""


def publish(mesh: Mesh, *payloads: bytes) -> None:
    with Publisher("dispatch", [mesh / "source-1"]) as publisher:
        for payload in payloads:
            publisher.send(payload).result()


def consumer(mesh: Mesh) -> Subscriber:
    return Subscriber([mesh / "receiver-1"], [Oldest("north")], consumer="c")


def next_batch(subscriber: Subscriber) -> Batch:
    return next(event for event in subscriber if isinstance(event, Batch))


def test_a_consumer_resumes_after_its_last_acknowledgement_whoever_is_killed(mesh: Mesh) -> None:
    publish(mesh, b"a", b"b", b"c")
    assert subprocess.run([sys.executable, "-c", KILLED, mesh / "receiver-1"]).returncode == -9
    for expected in (b"b", b"c"):
        mesh.kill("receiver-1")
        mesh.start("receiver-1")
        with consumer(mesh) as subscriber:
            batch = next_batch(subscriber)
            assert batch.payload == expected
            # As when another thread closes it.
            subscriber.close()
            subscriber.ack(batch.position)


def test_a_new_consumer_is_told_so_and_keeps_its_beginning_though_it_reads_no_batch(mesh: Mesh) -> None:
    publish(mesh, b"old")
    with Subscriber([mesh / "receiver-1"], [Now("north")]) as plain:
        head = next(event for event in plain if isinstance(event, Begin)).position
    with Subscriber([mesh / "receiver-1"], [head], consumer="c") as subscriber:
        assert next(subscriber) == NewConsumer("north")
    publish(mesh, b"a")
    with consumer(mesh) as subscriber:
        assert next_batch(subscriber).payload == b"a"


def test_a_consumer_with_no_position_is_refused_now(mesh: Mesh) -> None:
    with (
        Subscriber([mesh / "receiver-1"], [Now("north")], consumer="c") as subscriber,
        pytest.raises(Refused, match="--from now --count 0"),
    ):
        next_batch(subscriber)


def test_a_new_holder_ends_the_old_one(mesh: Mesh) -> None:
    publish(mesh, b"a")
    old = Subscriber([mesh / "receiver-1"], [Oldest("north")], consumer="c")
    batch = next_batch(old)
    with consumer(mesh) as new:
        assert next_batch(new).payload == b"a"
        with pytest.raises(Refused, match="taken over"):
            next_batch(old)
        with pytest.raises(Refused, match="taken over"):
            old.ack(batch.position)


def test_what_cannot_be_acknowledged_or_saved_raises(mesh: Mesh) -> None:
    with pytest.raises(Unavailable, match="node"), consumer(mesh) as subscriber:
        publish(mesh, b"a", b"b")
        position = next_batch(subscriber).position
        with pytest.raises(Refused, match="has not reached"):
            subscriber.ack(dataclasses.replace(position, next=3))
        with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as plain, pytest.raises(Refused):
            plain.ack(position)
        mesh.kill("receiver-1")


def test_a_position_survives_json() -> None:
    position = Position.parse("ab12+6.ffffffffffffffff/north/7")
    assert str(Position(**json.loads(json.dumps(dataclasses.asdict(position))))) == str(position)


def test_a_beginning_says_whether_a_receiver_did_not_answer(mesh: Mesh) -> None:
    for is_away in False, True:
        if is_away:
            mesh.kill("receiver-2")
        with Subscriber(
            [mesh / "receiver-1", mesh / "receiver-2"], [Oldest("north")], consumer="c"
        ) as events:
            assert next(event for event in events if isinstance(event, Begin)).may_repeat == is_away
