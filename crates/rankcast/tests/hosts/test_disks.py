"""Disks that hang, lose a block or go read-only, and who may read them."""

import os
import re
import stat
import time
import tomllib
from pathlib import Path

from grid import LOG, PATIENCE_S, RANKCAST, eventually, read_only, sh, within

CAT = ("--exec", "cat")


def segments(grid, keeper):
    return sorted((grid / keeper / "data").glob("log-*"))


def stored(grid, keeper):
    return sum(segment.stat().st_size for segment in segments(grid, keeper))


def test_a_keeper_whose_disk_hangs_is_shown_as_out(grid):
    grid.init()
    grid.start()
    grid.publish("first")
    eventually("the keeper", lambda: grid.is_live("keeper-1"))
    # Its next segment is a full pipe, so the first write to it never returns.
    last = segments(grid, "keeper-1")[-1]
    pipe = last.with_name(f"{last.name[:-12]}{int(last.name[-12:]) + 1:012}")
    os.mkfifo(pipe)
    held = os.open(pipe, os.O_RDWR | os.O_NONBLOCK)
    grid.stack.callback(os.close, held)
    os.write(held, bytes(1 << 20))
    grid.load(20)
    eventually("the hang", lambda: stored(grid, "keeper-2") > stored(grid, "keeper-1") + 3_000_000)

    def shown_as_out():
        return grid.shown("keeper-1")["alarms"] and not grid.is_live("keeper-1")

    assert within(20, shown_as_out)


def test_a_bad_block_among_synced_batches_is_not_taken_for_a_torn_write(grid):
    grid.init()
    grid.start(*LOG, "relay-1")
    for _ in range(16):
        grid.publish("x" * 1000)
    eventually("the batches", lambda: segments(grid, "keeper-1")[-1].read_bytes().count(b"x" * 1000) == 16)
    grid.kill("keeper-1")
    with segments(grid, "keeper-1")[-1].open("r+b") as segment:
        segment.seek(4096)
        segment.write(bytes(4096))
    grid.start("keeper-1")
    eventually("an alarm", lambda: grid.alarms("keeper-1") & {"disk_torn", "disk_damaged"})
    assert "disk_damaged" in grid.alarms("keeper-1")


def test_a_segment_that_has_lost_its_label_is_not_taken_for_a_later_format(grid):
    grid.init()
    grid.start(*LOG, "relay-1")
    grid.publish("open breaker 7")
    eventually("the batch", lambda: b"open breaker 7" in segments(grid, "keeper-1")[-1].read_bytes())
    grid.kill("keeper-1")
    # As if it was emptied while the keeper appended to it. A frame starts with its length and checksum.
    segment = segments(grid, "keeper-1")[-1]
    held = segment.read_bytes()
    label = held[8:25]
    while held[8:25] == label:
        held = held[8 + int.from_bytes(held[:4], "little") :]
    segment.write_bytes(held)
    grid.start()
    eventually(
        "its verdict", lambda: grid.alarms("keeper-1") & {"disk_torn", "disk_damaged", "disk_unusable"}
    )
    assert "disk_unusable" not in grid.alarms("keeper-1")
    eventually("its refill", lambda: grid.is_live("keeper-1"))
    grid.kill("keeper-2")
    grid.publish("later")


def test_a_keeper_on_a_read_only_disk_serves_what_it_has(grid):
    grid.init()
    grid.start(*LOG, "relay-1")
    grid.publish("open breaker 7")
    # The keeper stores that a batch is committed along with a later one.
    grid.publish("later")
    eventually(
        "the batches", lambda: any(b"later" in file.read_bytes() for file in segments(grid, "keeper-1"))
    )
    grid.kill(*LOG, "relay-1")
    grid.launch("keeper-1", under=read_only(grid / "keeper-1/data"))
    eventually("the keeper", lambda: grid.answers("keeper-1"))
    grid.start("relay-1", "relay-2", "receiver-1")
    deployment = tomllib.loads((grid / "topology.toml").read_text())["deployment"]
    assert grid.first("receiver-1", start=f"{deployment}/north/1") == "open breaker 7"


def test_a_relay_starts_and_forwards_from_a_read_only_folder(grid):
    grid.init("--relays", "1")
    grid.start()
    grid.kill("relay-1")
    with (grid / "relay.log").open("w") as log:
        grid.launch("relay-1", under=read_only(grid / "relay-1"), stderr=log)
    grid.publish("open breaker 7")
    if within(5, lambda: grid.nodes["relay-1"].poll() is not None):
        assert "Read-only file system" in (grid / "relay.log").read_text()
    assert grid.nodes["relay-1"].poll() is None
    assert grid.first("receiver-1", 60) == "open breaker 7"


def test_other_users_cannot_read_a_keepers_log(grid):
    grid.stack.callback(os.umask, os.umask(0o022))
    grid.init()
    grid.start(*LOG, "relay-1")
    grid.publish("open breaker 7")
    eventually("a segment", lambda: segments(grid, "keeper-1"))
    segment = segments(grid, "keeper-1")[0]
    reachable = all(folder.stat().st_mode & stat.S_IXOTH for folder in segment.parents[:2])
    assert not (reachable and segment.stat().st_mode & stat.S_IROTH)


def test_a_position_is_saved_on_a_disk_that_has_filled(grid):
    grid.init()
    grid.start()
    for word in ("first", "second", "third"):
        grid.publish(word)
    subscribe = ("subscribe", "receiver-1", "--from", "oldest", "--count", "1", "--position")
    assert grid.run(*subscribe, "at", *CAT).stdout == "first"
    # The position takes the only page of its disk.
    script = 'mkdir small && mount -t tmpfs -o nr_blocks=1 none small && cp at small && "$@"; cp small/at at'
    full = ["unshare", "--mount", "sh", "-c", script, "sh"]
    assert grid.run(*subscribe, "small/at", *CAT, under=full).stdout == "second"
    assert grid.run(*subscribe, "at", *CAT).stdout == "third"


def compiled(grid, source):
    shim = grid / "shim.so"
    sh(f"cc -shared -fPIC -o '{shim}' '{Path(__file__).with_name(source)}'")
    return shim


def sync_that_fails(grid):
    return compiled(grid, "fail_a_sync.c")


def slow_syncs(grid, after, ms=333):
    shim = str(compiled(grid, "slow_syncs.c"))
    return os.environ | {"LD_PRELOAD": shim, "QUICK_SYNCS": str(after), "SYNC_MS": str(ms)}


def test_a_folder_that_stalls_holds_back_no_state(grid):
    grid.init()
    grid.start()
    grid.publish("first")
    subscribe = [RANKCAST, "subscribe", "receiver-1", "--from", "oldest", "--out", "box"]
    with (grid / "notices").open("w") as notices:
        grid.process(subscribe, env=slow_syncs(grid, 0, ms=600_000), stderr=notices)
    eventually("a draft", lambda: list(grid.root.glob("box/.north-*")))
    grid.kill("receiver-1")
    states = re.compile("^north: (.*)", re.MULTILINE)
    eventually("the silence", lambda: states.findall((grid / "notices").read_text())[-1:] == ["silent"])
    assert not list(grid.root.glob("box/north-*"))


def test_a_batch_that_turns_stale_while_a_rotation_is_noted_is_left_out(grid):
    grid.init()
    grid.start()
    subscribe = [RANKCAST, "subscribe", "receiver-1", "--from=oldest", "--position=at", "--max-age=1500ms"]
    stalling = os.environ | {"LD_PRELOAD": str(compiled(grid, "stall_a_sync.c"))}
    (grid / "out").write_text("earlier\n")
    with (grid / "out").open("a") as out, (grid / "notices").open("w") as notices:
        grid.process(subscribe, env=stalling, stdout=out, stderr=notices)
    eventually("a position", (grid / "at").exists)
    # The first save has ended by then.
    time.sleep(1)
    (grid / "out").write_text("")
    (grid / "stall").touch()
    grid.publish("first")
    eventually("its end", lambda: (grid / "at").read_text().endswith("/2\n"))
    assert (grid / "out").read_text() == "" and "batch 1 is stale" in (grid / "notices").read_text()


def test_a_position_is_saved_though_the_folder_has_been_taken_away(grid):
    grid.init()
    grid.start()
    grid.publish("first")
    subscribe = ("subscribe", "receiver-1", "--from", "oldest", "--out", "box", "--position", "at")
    process = grid.process([RANKCAST, *subscribe])
    until = time.monotonic() + PATIENCE_S
    # The next save is 0.2 s away at most, so this does not sleep.
    while not (grid / f"box/north-{1:020}.batch").exists():
        assert time.monotonic() < until
    (grid / "box").rename(grid / "taken")
    process.terminate()
    assert process.wait() == 0
    assert (grid / "at").read_text().endswith("/2\n")


def test_two_subscribers_leave_each_others_drafts_alone(grid):
    grid.init()
    grid.start()
    grid.publish("first")
    subscribe = ("subscribe", "receiver-1", "--from", "oldest", "--count", "1", "--out", "box")
    slow = grid.process([RANKCAST, *subscribe], env=slow_syncs(grid, 0, ms=3000))
    eventually("a draft", lambda: list(grid.root.glob("box/*north-*")))
    grid.ok(*subscribe)
    assert slow.wait() == 0
    assert [file.read_text() for file in (grid / "box").iterdir()] == ["first"]


def test_batches_do_not_queue_for_a_slow_disk_once_they_have_been_judged_fresh(grid):
    grid.init(rate=2000)
    grid.start()
    grid.publish(*map(str, range(200)))
    subscribe = ("subscribe", "receiver-1", "--from", "oldest", "--out", "box")
    grid.process([RANKCAST, *subscribe], env=slow_syncs(grid, 0))
    eventually("some files", lambda: len(list(grid.root.glob("box/north-*"))) > 5)
    assert len(list(grid.root.glob("box/.north-*"))) <= 2


def test_a_stop_does_not_wait_for_a_slow_disk_to_sync_every_batch_that_is_ready(grid):
    grid.init(rate=2000)
    grid.start()
    grid.publish(*map(str, range(400)))
    subscribe = ("subscribe", "receiver-1", "--from", "oldest", "--out", "box", "--position", "at")
    process = grid.process([RANKCAST, *subscribe], env=slow_syncs(grid, 80))
    # The disk has slowed down within a group.
    eventually("the quick ones", lambda: len(list(grid.root.glob("box/north-*"))) > 70)
    process.terminate()
    assert process.wait() == 0
    position = int((grid / "at").read_text().split("/")[-1])
    names = sorted(file.name for file in (grid / "box").iterdir())
    assert names == [f"north-{seq:020}.batch" for seq in range(1, position)]


def test_a_batch_appears_in_a_folder_only_once_it_would_outlast_a_power_cut(grid):
    grid.init()
    grid.start()
    grid.publish("first")
    subscribe = ("subscribe", "receiver-1", "--from", "oldest", "--count", "1", "--out", "box")
    failing = ["sh", "-c", f"{{ echo; LD_PRELOAD='{sync_that_fails(grid)}' exec \"$@\"; }} > out", "sh"]
    done = grid.run(*subscribe, under=failing)
    assert not list((grid / "box").glob("north-*"))
    assert "Input/output error" in done.stderr
    grid.ok(*subscribe)
    assert [file.read_text() for file in (grid / "box").iterdir()] == ["first"]


def test_no_position_is_saved_past_output_that_failed_to_reach_its_disk(grid):
    grid.init()
    grid.start()
    grid.publish("first")
    shim = sync_that_fails(grid)
    subscribe = ("subscribe", "receiver-1", "--from", "oldest", "--position", "at")
    failing = ["sh", "-c", f"LD_PRELOAD='{shim}' exec \"$@\" > out", "sh"]
    assert "Input/output error" in grid.run(*subscribe, under=["timeout", "60", *failing]).stderr
    grid.publish("second")
    assert grid.ok(*subscribe, "--count", "1", *CAT) == "first"


def test_a_run_that_inherits_its_output_after_a_full_disk_leaves_no_hole(grid):
    grid.init()
    grid.start()
    lines = [letter * 3000 for letter in "ab"]
    for line in lines:
        grid.publish(line)
    script = """mkdir small && mount -t tmpfs -o size=4k none small
        { "$@" --count 2; mount -o remount,size=1m small; "$@" --count 1 --format lines; } > small/out
        cat small/out"""
    subscribe = ("subscribe", "receiver-1", "--from", "oldest", "--position", "at")
    done = grid.run(*subscribe, under=["unshare", "--mount", "sh", "-c", script, "sh"])
    assert "No space left" in done.stderr and done.stdout.splitlines() == lines


def test_batches_go_into_a_folder_that_can_only_be_written(grid):
    grid.init()
    grid.start()
    grid.publish("first")
    (grid / "box").mkdir(0o333)
    # Root would read it anyway.
    plain = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    grid.run("subscribe", "receiver-1", "--from", "oldest", "--count", "1", "--out", "box", under=plain)
    assert [file.read_text() for file in (grid / "box").iterdir()] == ["first"]


def test_a_position_passes_no_file_until_the_folder_that_has_its_name_is_synced(grid):
    grid.init()
    grid.start()
    grid.publish("first")
    for folder in ("old", "new"):
        (grid / folder).mkdir()
    (grid / "box").symlink_to("old")
    # The folder that the link will lead to fails its syncs, and a sync of a file system never returns.
    shim = {"LD_PRELOAD": str(compiled(grid, "fail_a_folder.c")), "INODE": str((grid / "new").stat().st_ino)}
    subscribe = ("subscribe", "receiver-1", "--from", "oldest", "--out", "box", "--position", "at")
    process = grid.process([RANKCAST, *subscribe], env=os.environ | shim)
    eventually("the position", lambda: (grid / "at").exists() and (grid / "at").read_text().endswith("/2\n"))
    (grid / "box").unlink()
    (grid / "box").symlink_to("new")
    grid.publish("second")
    assert process.wait(PATIENCE_S) == 1
    assert (grid / "at").read_text().endswith("/2\n")


def test_a_receivers_record_of_its_batches_is_synced(grid, monkeypatch):
    grid.init()
    (grid / "syncs").touch()
    with monkeypatch.context() as patch:
        patch.setenv("SYNCS", str(grid / "syncs"))
        patch.setenv("LD_PRELOAD", str(compiled(grid, "list_syncs.c")))
        grid.start("receiver-1")
    grid.start()
    grid.publish("first")
    grid.ok("subscribe", "receiver-1", "--from", "oldest", "--count", "1")
    eventually("the sync", lambda: "consumers.received-0" in (grid / "syncs").read_text())
