"""No callback, fork, exception or exit leaves a program waiting, or ends its reading in silence."""

import signal
import subprocess
import sys
import threading
from concurrent.futures import Future

import pytest
from conftest import Mesh

import rankcast
from rankcast import Batch, Now, Oldest, Publisher, Subscriber

PATIENCE = 30


def run(program: str, mesh: Mesh) -> int:
    command = [sys.executable, "-c", f"import os, signal, rankcast\n{program}"]
    return subprocess.run(command, cwd=mesh.root, timeout=PATIENCE).returncode


def test_a_callback_may_use_its_publisher(mesh: Mesh) -> None:
    publisher = Publisher("test", [mesh / "source-1"], window=1)
    executed: Future[int | None] = Future()

    def execute(_: object) -> None:
        publisher.send(b"check")
        seq = publisher.send(b"execute").result()
        publisher.close()
        executed.set_result(seq)

    mesh.nodes["source-1"].send_signal(signal.SIGSTOP)
    publisher.send(b"select").add_done_callback(execute)
    mesh.nodes["source-1"].send_signal(signal.SIGCONT)
    assert executed.result(PATIENCE) == 3


def test_what_a_forked_child_inherits_raises(mesh: Mesh) -> None:
    program = f"""
publisher = rankcast.Publisher("test", ["source-1"])
subscriber = rankcast.Subscriber(["receiver-1"], [rankcast.Oldest("north")])
client = rankcast.Client("source-1")
next(subscriber)
os.kill({mesh.nodes["source-1"].pid}, signal.SIGSTOP)
receipt = publisher.send(b"parent")
if not (child := os.fork()):
    signal.alarm({PATIENCE - 10})
    for use in (lambda: publisher.send(b"child"), receipt.result, lambda: next(subscriber), client.describe):
        try:
            use()
            os._exit(1)
        except rankcast.Error as error:
            assert "forked" in str(error)
    publisher.close(), subscriber.close(), client.close()
    os._exit(0)
status = os.waitpid(child, 0)[1]
os.kill({mesh.nodes["source-1"].pid}, signal.SIGCONT)
assert (status, receipt.result()) == (0, 1)
"""
    assert run(program, mesh) == 0


def test_a_forked_child_makes_its_own_and_its_exit_leaves_the_parents_alone(mesh: Mesh) -> None:
    program = """
import logging, sys
publisher = rankcast.Publisher("parent", ["source-1"])
subscriber = rankcast.Subscriber(["receiver-1"], [rankcast.Oldest("north")])
next(subscriber)
logging.getLogger("rankcast").addFilter(lambda record: os._exit(3))
for _ in range(20):
    receipt = publisher.send(b"parent")
    if not (child := os.fork()):
        del publisher, subscriber, receipt
        with rankcast.Publisher("child", ["source-1"]) as own:
            sys.exit(not own.send(b"child").result())
    assert os.waitpid(child, 0)[1] == 0 and receipt.result()
assert any(isinstance(event, rankcast.Batch) and event.seq == 40 for event in subscriber)
"""
    assert run(program, mesh) == 0


def test_a_program_exits_while_its_daemon_threads_are_busy(mesh: Mesh) -> None:
    program = """
import collections, itertools, threading, time
publisher, client = rankcast.Publisher("test", ["source-1"]), rankcast.Client("source-1")
subscriber = rankcast.Subscriber(["receiver-1"], [rankcast.Oldest("north")])
for work in subscriber, map(publisher.send, itertools.repeat(b"command")), iter(client.describe, None):
    threading.Thread(target=collections.deque, args=[work, 0], daemon=True).start()
time.sleep(0.2)
"""
    assert [run(program, mesh) for _ in range(10)] == [0] * 10


def test_a_publisher_that_is_dropped_lets_its_batches_finish(mesh: Mesh) -> None:
    assert Publisher("test", [mesh / "source-1"]).send(b"command").result(PATIENCE) == 1


@pytest.mark.parametrize("read", ["for event in {}:", "kept = {}\nfor event in kept:"])
def test_a_program_exits_with_its_subscriber_open(mesh: Mesh, read: str) -> None:
    loop = read.format('rankcast.Subscriber(["receiver-1"], [rankcast.Oldest("north")])')
    assert run(f"{loop}\n    raise ValueError(event)", mesh) == 1


@pytest.mark.parametrize(
    ("opening", "use"),
    [
        ('Subscriber(["receiver-1"], [rankcast.Oldest("north")])', "next(it)"),
        ('Publisher("test", ["source-1"])', 'it.send(b"command").result()'),
        ('Client("source-1")', "it.describe()"),
    ],
)
def test_or_with_a_generator_that_closes_it_at_exit(mesh: Mesh, opening: str, use: str) -> None:
    program = f"""
def results(leave=os._exit):
    try:
        with rankcast.{opening} as it:
            yield {use}
    except GeneratorExit:
        leave(7)
kept = results()
next(kept)
"""
    assert run(program, mesh) == 7


def test_what_needs_a_thread_raises_once_python_has_stopped_them(mesh: Mesh) -> None:
    program = f"""
def cleanup(leave=os._exit):
    publisher, client = rankcast.Publisher("test", ["source-1"]), rankcast.Client("receiver-1")
    subscriber = rankcast.Subscriber(["receiver-1"], [rankcast.Oldest("north")])
    os.kill({mesh.nodes["source-1"].pid}, signal.SIGSTOP)
    receipt = publisher.send(b"in doubt")
    try:
        yield
    finally:
        for use, error in [
            (receipt.result, rankcast.Unknown),
            (publisher.close, rankcast.Unknown),
            (lambda: publisher.send(b"late"), rankcast.NotSent),
            (lambda: next(subscriber), rankcast.Refused),
            (lambda: rankcast.Publisher("other", ["source-1"]), rankcast.Refused),
        ]:
            try:
                use()
                leave(1)
            except error as raised:
                assert "exiting" in str(raised)
        assert client.describe().node == "receiver-1"
        leave(7)
kept = cleanup()
next(kept)
"""
    assert run(program, mesh) == 7


def test_a_subscriber_goes_on_after_an_exception(mesh: Mesh) -> None:
    def interrupt(*_: object) -> None:
        raise InterruptedError

    with Subscriber([mesh / "receiver-1"], [Oldest("north")]) as subscriber:
        before = signal.signal(signal.SIGUSR1, interrupt)
        with pytest.raises(InterruptedError):
            threading.Timer(1, signal.pthread_kill, [threading.get_ident(), signal.SIGUSR1]).start()
            list(subscriber)
        signal.signal(signal.SIGUSR1, before)
        with Publisher("test", [mesh / "source-1"]) as publisher:
            publisher.send(b"command")
        assert any(isinstance(event, Batch) for event in subscriber)

    with Subscriber([mesh / "receiver-1"], [Now("south")]) as refused:
        for _ in range(2):
            with pytest.raises(rankcast.Refused):
                next(refused)
