"""A subscriber is told of every silence, and one stream's trouble is not another's."""

import contextlib
import re
import signal
import subprocess
import threading
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import RANKCAST, Mesh
from lines import Fields, decode, encode, line_to

from rankcast import (
    Batch,
    Begin,
    Client,
    Error,
    Gap,
    NotSent,
    Now,
    Oldest,
    Position,
    Publisher,
    Refused,
    Start,
    State,
    StateChange,
    Subscriber,
    Unknown,
)

PATIENCE = 60
two_streams = pytest.mark.parametrize("mesh", [["--streams", "2"]], indirect=True)


@contextlib.contextmanager
def subscribe(mesh: Mesh, receivers: list[str], *starts: Start) -> Iterator[Subscriber]:
    """A subscriber that ends if a test hangs."""
    with Subscriber([mesh / name for name in receivers], starts) as subscriber:
        watchdog = threading.Timer(PATIENCE, subscriber.close)
        watchdog.start()
        try:
            yield subscriber
        finally:
            watchdog.cancel()


def send(mesh: Mesh, source: str, payload: bytes) -> None:
    with Publisher("test", [mesh / source]) as publisher:
        publisher.send(payload).result()


def await_live(subscriber: Subscriber, *streams: str) -> None:
    live = {StateChange(stream, State.LIVE) for stream in streams}
    while live:
        live.discard(next(subscriber))


def up_to_batch(subscriber: Subscriber) -> tuple[bytes, list[str]]:
    """The next batch, and the streams that fell silent before it."""
    silent = []
    while not isinstance(event := next(subscriber), Batch):
        if event == StateChange(event.stream, State.SILENT):
            silent.append(event.stream)
    return event.payload, silent


def apply(mesh: Mesh, old: str, new: str, *flags: str) -> None:
    topology = mesh / "topology.toml"
    assert old in topology.read_text()
    topology.write_text(topology.read_text().replace(old, new, 1))
    subprocess.run([RANKCAST, "topology", "apply", mesh.root, "--yes", *flags], check=True)


def test_a_subscription_that_starts_during_an_outage_is_silent(mesh: Mesh) -> None:
    mesh.kill("relay-1", "relay-2")
    with subscribe(mesh, ["receiver-1"], Now("north")) as subscriber:
        assert next(subscriber) == StateChange("north", State.SILENT)
        mesh.start("relay-1")
        await_live(subscriber, "north")


def test_a_subscriber_leaves_a_receiver_that_is_cut_off(mesh: Mesh) -> None:
    def keygen(*arguments: object) -> str:
        return subprocess.check_output([RANKCAST, "keygen", *map(str, arguments)], text=True).strip()

    with subscribe(mesh, ["receiver-1", "receiver-2"], Oldest("north")) as subscriber:
        await_live(subscriber, "north")
        keys = keygen("show", mesh / "receiver-1"), keygen("node", mesh / "new", "--name", "receiver-1")
        apply(mesh, *keys, "--wait", "2s")
        assert StateChange("north", State.SILENT) in subscriber
        send(mesh, "source-1", b"after")
        assert up_to_batch(subscriber) == (b"after", [])


@two_streams
def test_a_dead_source_does_not_disturb_another_stream(mesh: Mesh) -> None:
    with subscribe(mesh, ["receiver-1", "receiver-2"], Oldest("north"), Oldest("south")) as subscriber:
        await_live(subscriber, "north", "south")
        mesh.kill("source-2")
        later = threading.Timer(11, send, [mesh, "source-1", b"north"])
        later.start()
        assert up_to_batch(subscriber) == (b"north", ["south"])
        later.join()
        mesh.start("source-2")
        send(mesh, "source-2", b"south")
        assert up_to_batch(subscriber) == (b"south", [])


@two_streams
def test_a_deleted_stream_is_silent_and_the_other_goes_on(mesh: Mesh) -> None:
    with subscribe(mesh, ["receiver-1"], Oldest("north"), Oldest("south")) as subscriber:
        await_live(subscriber, "north", "south")
        apply(mesh, 'name = "south"', 'name = "east"', "--give-up", "south", "--all", "--wait", "50s")
        time.sleep(0.5)
        send(mesh, "source-1", b"first")
        assert up_to_batch(subscriber) == (b"first", ["south"])
        mesh.kill("receiver-1")
        mesh.start("receiver-1")
        send(mesh, "source-1", b"second")
        assert up_to_batch(subscriber) == (b"second", ["north"])


@two_streams
def test_a_publisher_passes_over_a_source_of_another_stream(mesh: Mesh) -> None:
    # Both are writers from now on.
    send(mesh, "source-1", b"north")
    send(mesh, "source-2", b"south")
    sources = [mesh / "source-1", mesh / "source-2"]
    with (
        Publisher("patient", sources, give_up_after=PATIENCE) as patient,
        Publisher("hasty", sources, give_up_after=5) as hasty,
    ):
        mesh.kill("source-1")
        waiting = patient.send(b"second")
        with pytest.raises(Error):
            hasty.send(b"stray").result()
        with pytest.raises(Error, match="sends stream south"):
            Publisher("named", sources, stream="north")
        mesh.start("source-1")
        assert waiting.result() == 2
    with subscribe(mesh, ["receiver-1"], Oldest("north")) as subscriber:
        assert [up_to_batch(subscriber)[0] for _ in range(2)] == [b"north", b"second"]


def test_a_publisher_gives_up_on_time_when_its_source_has_no_keepers(mesh: Mesh) -> None:
    send(mesh, "source-1", b"first")
    # Each try takes 2 s to fail, so counting from the first and looking only at each would take 8 s.
    with Publisher("test", [mesh / "source-1"], give_up_after=4.5) as publisher:
        mesh.kill("keeper-1", "keeper-2")
        began = time.monotonic()
        with pytest.raises(Error, match="keepers"):
            publisher.send(b"second").result()
        assert 4.4 < time.monotonic() - began < 6


def test_a_publisher_with_a_short_timeout_gives_up_on_time(mesh: Mesh) -> None:
    send(mesh, "source-1", b"first")
    with Publisher("test", [mesh / "source-1"], give_up_after=0.5) as publisher:
        mesh.kill("keeper-1", "keeper-2", "keeper-3")
        began = time.monotonic()
        with pytest.raises(Error):
            publisher.send(b"second").result()
        assert time.monotonic() - began < 1.5


def test_a_short_timeout_leaves_time_for_a_standby(mesh: Mesh) -> None:
    send(mesh, "source-1", b"first")
    with Publisher("short", [mesh / "source-1", mesh / "standby-1"], give_up_after=2.8) as publisher:
        subprocess.run([RANKCAST, "takeover", mesh / "standby-1"], check=True)
        send(mesh, "standby-1", b"second")
        mesh.nodes["source-1"].send_signal(signal.SIGSTOP)
        assert publisher.send(b"third").result() == 3


@pytest.mark.parametrize("mesh", [["--rate", "20"]], indirect=True)
def test_a_publisher_that_reconnects_waits_behind_its_own_offers(mesh: Mesh) -> None:
    send(mesh, "source-1", b"first")
    with line_to(mesh, "source-1") as line, Publisher("bulk", [line.path], give_up_after=4) as publisher:
        receipts = [publisher.send(bytes(48_000)) for _ in range(180)]
        receipts[40].result()
        line.cut()
        assert receipts[-1].result() == 181


def test_a_fallback_that_refuses_does_not_end_a_subscriber_whose_receiver_is_away(mesh: Mesh) -> None:
    mesh.kill("receiver-2")
    (mesh / "receiver-2/node.toml").write_text("name = 'receiver-2'\n[api]\nsubscribe = []")
    mesh.start("receiver-2")
    with subscribe(mesh, ["receiver-2", "receiver-1"], Oldest("north")) as subscriber:
        await_live(subscriber, "north")
        send(mesh, "source-1", b"first")
        assert up_to_batch(subscriber)[0] == b"first"
        mesh.kill("receiver-1")
        # Nothing shows that any receiver would take a new one.
        with subscribe(mesh, ["receiver-1", "receiver-2"], Oldest("north")) as new, pytest.raises(Error):
            list(new)
        send(mesh, "source-1", b"back")
        read = list[bytes]()
        reader = threading.Thread(target=lambda: read.append(up_to_batch(subscriber)[0]))
        reader.start()
        time.sleep(1)
        mesh.start("receiver-1")
        reader.join()
        assert read == [b"back"]


def test_a_fallback_that_refuses_does_not_end_a_subscriber_that_is_told_nothing(mesh: Mesh) -> None:
    mesh.kill("receiver-2")
    (mesh / "receiver-2/node.toml").write_text("name = 'receiver-2'\n[api]\nsubscribe = []")
    mesh.start("receiver-2")
    with line_to(mesh, "receiver-1") as line:
        # Only `as_of_us` and `heard_us` are left.
        line.doctor = lambda reply: [field for field in reply if field[0] in (2, 30)]
        with subscribe(mesh, ["line.sock", "receiver-2"], Oldest("north")) as subscriber:

            def close_after_two_refusals() -> None:
                deadline = time.monotonic() + PATIENCE
                while len(line.ends) < 2 * 3 and time.monotonic() < deadline:
                    time.sleep(0.1)
                subscriber.close()

            threading.Thread(target=close_after_two_refusals, daemon=True).start()
            assert list(subscriber) == [StateChange("north", State.SILENT)]
        assert len(line.ends) >= 2 * 3


def test_no_batch_is_offered_again_once_the_log_may_have_forgotten_it(mesh: Mesh) -> None:
    def lose_the_outcome(reply: Fields) -> Fields:
        if 2 in dict(reply):
            line.doctor = forget
            raise ConnectionError
        return reply

    def forget(reply: Fields) -> Fields:
        """A thousand other temporary ids have gone by."""
        if isinstance(opened := dict(reply).get(1), bytes):
            next_seq = dict(decode(opened))[2]
            return list({**dict(reply), 1: encode([(2, next_seq), (3, next_seq)])}.items())
        return reply

    with line_to(mesh, "source-1") as line, Publisher("tmp~a", [line.path]) as publisher:
        line.doctor = lose_the_outcome
        with pytest.raises(Unknown, match="forgotten"):
            publisher.send(b"command").result()


def test_a_position_from_now_or_after_a_gap_has_a_history(mesh: Mesh) -> None:
    def position(start: Start, kind: type[Begin | Batch | Gap]) -> Position:
        with subscribe(mesh, ["receiver-1"], start) as subscriber:
            return next(event.position for event in subscriber if isinstance(event, kind))

    send(mesh, "source-1", b"first")
    after = position(Oldest("north"), Batch)
    assert after.last and position(Now("north"), Begin) == after
    subprocess.run([RANKCAST, "log", "restart", "north", "--topology", mesh.root, "--yes"], check=True)
    after_gap = position(after, Gap)
    assert after_gap.last and after_gap.last[0] == after_gap.next - 1


def test_a_job_resumes_on_a_renamed_stream_only_if_it_may_resend(mesh: Mesh) -> None:
    with Publisher("job", [mesh / "source-1"]) as publisher:
        publisher.send(b"a").result()
    apply(mesh, 'name = "north"', 'name = "nord"', "--give-up", "north", "--all", "--wait", "50s")
    with Publisher("job", [mesh / "source-1"]) as publisher:
        with pytest.raises(Refused, match="resend"):
            publisher.skip_sent([b"a", b"b"])
        assert publisher.skip_sent([b"a", b"b"], resend=True) == [b"a", b"b"]


def test_no_job_resumes_under_a_temporary_id_that_the_log_has_forgotten(mesh: Mesh) -> None:
    def run(id: str) -> None:
        with Publisher(id, [mesh / "source-1"]) as publisher:
            publisher.send(b"a").result()

    run("tmp~job")
    with Publisher("tmp~job", [mesh / "source-1"]) as publisher:
        assert publisher.skip_sent([b"a", b"b"]) == [b"b"]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(run, (f"tmp~{other}" for other in range(1024))))
    with Publisher("tmp~job", [mesh / "source-1"]) as publisher, pytest.raises(Refused, match="forgotten"):
        publisher.skip_sent([b"a", b"b"])
    with Client(mesh / "source-1") as source, pytest.raises(Refused, match="forgotten"):
        source.last_request("tmp~job")
    with Publisher("lasting", [mesh / "source-1"]) as publisher:
        assert publisher.skip_sent([b"a"]) == [b"a"]


@two_streams
def test_a_source_that_was_moved_does_not_deny_what_it_sent_on_its_former_stream(mesh: Mesh) -> None:
    send(mesh, "source-1", b"north")
    send(mesh, "source-2", b"south")
    with Publisher("dispatch", [mesh / "source-1"]) as publisher:
        publisher.send(b"command").result()
    subprocess.run([RANKCAST, "takeover", mesh / "standby-1"], check=True)
    draft = (mesh / "topology.toml").read_text().replace('["source-1", "standby-1"]', '["standby-1"]')
    draft = draft.replace('["source-2", "standby-2"]', '["source-2", "standby-2", "source-1"]')
    for keeper in 1, 2, 3:
        draft = draft.replace(f'"source-1", "keeper-{keeper}"', f'"source-1", "keeper-{keeper + 3}"')
    (mesh / "topology.toml").write_text(draft.replace("source-1-keeper-", "moved-"))
    apply = [RANKCAST, "topology", "apply", "--yes", "--all", "--wait", "50s"]
    subprocess.run(apply, cwd=mesh.root, check=True)
    subprocess.run([RANKCAST, "takeover", mesh / "source-1"], check=True)

    with Client(mesh / "source-1") as moved, Client(mesh / "standby-1") as stayed:
        with pytest.raises(Unknown, match="name the stream"):
            moved.outcome("dispatch", 1)
        with pytest.raises(Refused, match="sends stream south"):
            moved.outcome("dispatch", 1, stream="north")
        with pytest.raises(Refused, match="sends stream south"):
            moved.last_request("dispatch", stream="north")
        with pytest.raises(NotSent):
            moved.outcome("dispatch", 1, stream="south")
        assert stayed.outcome("dispatch", 1) == 2
        with pytest.raises(NotSent):
            stayed.outcome("dispatch", 2)


def apply_draft(mesh: Mesh, draft: str, *flags: str) -> None:
    (mesh / "topology.toml").write_text(draft)
    command = [RANKCAST, "topology", "apply", "--yes", "--all", "--wait", "50s", *flags]
    subprocess.run(command, cwd=mesh.root, check=True)


def send_and_move(mesh: Mesh) -> str:
    """Commits a request at source-1, and makes that the other stream's writer. Returns the topology."""
    send(mesh, "source-2", b"south")
    with Publisher("dispatch", [mesh / "source-1"]) as publisher:
        publisher.send(b"command").result()
    subprocess.run([RANKCAST, "takeover", mesh / "standby-1"], check=True)
    draft = (mesh / "topology.toml").read_text().replace('["source-1", "standby-1"]', '["standby-1"]')
    draft = draft.replace('["source-2", "standby-2"]', '["source-2", "standby-2", "source-1"]')
    for keeper in 1, 2, 3:
        draft = draft.replace(f'"source-1", "keeper-{keeper}"', f'"source-1", "keeper-{keeper + 3}"')
    apply_draft(mesh, draft.replace("source-1--keeper-", "moved-"))
    subprocess.run([RANKCAST, "takeover", mesh / "source-1"], check=True)
    return (mesh / "topology.toml").read_text()


def is_denied(mesh: Mesh) -> bool:
    with Client(mesh / "source-1") as moved, contextlib.suppress(Unknown, Refused):
        try:
            moved.outcome("dispatch", 1)
        except NotSent:
            return True
    return False


@two_streams
def test_a_moved_source_gives_no_last_request_for_a_stream_that_is_not_named(mesh: Mesh) -> None:
    send_and_move(mesh)
    with Client(mesh / "source-1") as moved, contextlib.suppress(Unknown, Refused):
        assert moved.last_request("dispatch") == 1


@two_streams
def test_a_moved_source_denies_nothing_once_its_old_key_is_revoked(mesh: Mesh) -> None:
    draft = send_and_move(mesh)
    old = next(node["key"] for node in tomllib.loads(draft)["node"] if node["name"] == "source-1")
    rotated = subprocess.check_output([RANKCAST, "keygen", "rotate", mesh / "source-1"], text=True)
    apply_draft(mesh, draft.replace(old, re.findall("[0-9a-f]{64}", rotated)[0]))
    apply_draft(mesh, f'revoked = ["{old}"]\n' + (mesh / "topology.toml").read_text(), "--deliver-revoked")
    send(mesh, "source-1", b"under the new key")
    assert not is_denied(mesh)


@two_streams
def test_a_moved_source_denies_nothing_once_its_former_stream_is_deleted(mesh: Mesh) -> None:
    tables = send_and_move(mesh).split("\n\n")
    rest = [it for it in tables if not re.search('"(north|standby-1|keeper-[123])"', it)]
    apply_draft(mesh, "\n\n".join(rest), "--give-up", "north")
    assert not is_denied(mesh)


def test_a_replaced_publisher_cannot_return_at_the_standby_before_its_idle_successor(mesh: Mesh) -> None:
    with (
        line_to(mesh, "source-1") as line,
        Publisher("dispatch", [line.path, mesh / "standby-1"]) as old,
    ):
        old.send(b"first").result()
        line.path.unlink()
        line.cut()
        stale = old.send(b"old")
        with Publisher("dispatch", [mesh / "source-1", mesh / "standby-1"]) as new:
            # It tells the standby of itself after a moment.
            time.sleep(3)
            mesh.nodes["source-1"].send_signal(signal.SIGSTOP)
            with Client(mesh / "standby-1", timeout=60) as standby:
                standby.takeover()
            assert "another program" in str(stale.exception())
            assert new.send(b"new").result() == 2


def test_a_late_reader_waits_for_the_answer_to_its_own_request(mesh: Mesh) -> None:
    heard_us = 30
    send(mesh, "source-1", b"first")
    with line_to(mesh, "receiver-1") as line, Subscriber([line.path], [Oldest("north")]) as subscriber:
        batches = (event for event in subscriber if isinstance(event, Batch))
        next(batches)
        send(mesh, "source-1", b"second")
        # For a while, each reply is to a request that has lain unread, and so has loose ties.
        line.doctor = lambda reply: [(field, 1 if field == heard_us else value) for field, value in reply]
        time.sleep(3)
        due = time.monotonic() + 1
        threading.Timer(1, setattr, (line, "doctor", None)).start()
        assert next(batches).payload == b"second" and time.monotonic() >= due
