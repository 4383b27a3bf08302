"""A publisher gives up when its time is up, and not while its source serves it."""

import contextlib
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from itertools import pairwise

import pytest
from conftest import Mesh
from lines import line_to
from test_outages import send

from rankcast import Error, Publisher, Unavailable, Unknown

SHORT = 0.3


@contextlib.contextmanager
def gives_up_after(limit: float, failure: type[Error] = Error) -> Iterator[None]:
    began = time.monotonic()
    with pytest.raises(failure):
        yield
    assert 0.95 * limit < time.monotonic() - began < 2 * limit


def hasty(mesh: Mesh, source: str = "source-1") -> Publisher:
    """On a busy machine, opening may itself take too long."""
    send(mesh, "source-1", b"first")
    while True:
        with contextlib.suppress(Unavailable):
            return Publisher("hasty", [mesh / source], give_up_after=SHORT)


def test_a_limit_far_under_a_second_holds_when_the_keepers_are_lost(mesh: Mesh) -> None:
    with hasty(mesh) as publisher:
        mesh.kill("keeper-1", "keeper-2", "keeper-3")
        with gives_up_after(SHORT):
            publisher.send(b"second").result()


@pytest.mark.parametrize("idle", [0, 1.5])
def test_a_limit_far_under_a_second_holds_when_the_source_is_paused(mesh: Mesh, idle: float) -> None:
    """After a while the publisher is reconnecting when the batch comes."""
    with hasty(mesh) as publisher:
        mesh.nodes["source-1"].send_signal(signal.SIGSTOP)
        time.sleep(idle)
        with gives_up_after(SHORT):
            publisher.send(b"second").result()
    with gives_up_after(SHORT, Unavailable):
        Publisher("other", [mesh / "source-1"], give_up_after=SHORT)


def test_a_limit_holds_when_the_source_talks_and_commits_nothing(mesh: Mesh) -> None:
    send(mesh, "source-1", b"first")
    with line_to(mesh, "source-1") as line, Publisher("test", [line.path], give_up_after=2) as publisher:
        # Only the clock is left.
        line.doctor = lambda reply: [field for field in reply if field[0] == 4]
        with gives_up_after(2, Unknown):
            publisher.send(b"second").result()


@pytest.mark.parametrize("mesh", [["--rate", "20"]], indirect=True)
def test_time_behind_a_queue_does_not_count(mesh: Mesh) -> None:
    send(mesh, "source-1", b"first")
    with contextlib.ExitStack() as stack:
        # Publishers take turns, so a round of these lasts 2 s.
        jobs = [stack.enter_context(Publisher(f"bulk-{it}", [mesh / "source-1"])) for it in range(40)]
        publisher = stack.enter_context(Publisher("hasty", [mesh / "source-1"], give_up_after=1))
        for job in jobs * 5:
            job.send(bytes(48_000))
        committed = [
            time.monotonic() for it in [publisher.send(bytes(48_000)) for _ in range(4)] if it.result()
        ]
        assert max(later - earlier for earlier, later in pairwise(committed)) > 1.5


def test_time_on_a_slow_line_does_not_count(mesh: Mesh) -> None:
    send(mesh, "source-1", b"first")
    with line_to(mesh, "source-1") as line:
        # Opening takes two requests in turn.
        line.request_delay = 1.5
        with Publisher("test", [line.path], give_up_after=2.5) as publisher:
            line.request_delay = 6
            assert publisher.send(b"second").result() == 2


def test_time_on_a_line_that_trickles_does_not_count(mesh: Mesh) -> None:
    send(mesh, "source-1", b"first")
    with line_to(mesh, "source-1") as line, Publisher("test", [line.path], give_up_after=2.5) as publisher:
        line.request_bytes_a_second = 4_500
        assert publisher.send(bytes(48_000)).result() == 2


def test_time_for_which_the_program_was_stopped_does_not_count(mesh: Mesh) -> None:
    send(mesh, "source-1", b"first")
    source = mesh.nodes["source-1"]
    program = f"""
import os, signal, time, rankcast
with rankcast.Publisher("test", ["source-1"], give_up_after=3) as publisher:
    os.kill({source.pid}, signal.SIGSTOP)
    receipt = publisher.send(b"second")
    time.sleep(0.1)
    print(flush=True)
    os.kill(os.getpid(), signal.SIGSTOP)
    assert receipt.result() == 2
"""
    with subprocess.Popen([sys.executable, "-c", program], cwd=mesh.root, stdout=subprocess.PIPE) as child:
        assert child.stdout and child.stdout.readline()
        time.sleep(3.5)
        child.send_signal(signal.SIGCONT)
        time.sleep(0.2)
        source.send_signal(signal.SIGCONT)
    assert child.returncode == 0


def test_a_limit_holds_on_a_line_that_carries_replies_and_no_offers(mesh: Mesh) -> None:
    send(mesh, "source-1", b"first")
    with line_to(mesh, "source-1") as line, Publisher("p", [line.path], give_up_after=8) as publisher:
        line.request_delay = 3600
        with gives_up_after(8):
            publisher.send(b"second").result()


@pytest.mark.xfail(raises=AssertionError, reason="known bug: a stalled line passes for a slow one for 6 s")
def test_a_short_limit_holds_on_a_line_that_carries_replies_and_no_offers(mesh: Mesh) -> None:
    send(mesh, "source-1", b"first")
    with line_to(mesh, "source-1") as line, Publisher("p", [line.path], give_up_after=2.5) as publisher:
        line.request_delay = 3600
        with gives_up_after(2.5):
            publisher.send(b"second").result()
