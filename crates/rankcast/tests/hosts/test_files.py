"""A file appears whole or not at all, whatever fails."""

import os
from pathlib import Path

from grid import RANKCAST, eventually


def test_a_file_that_fills_the_disk_is_refused_and_holds_up_no_other(grid):
    grid.init()
    grid.start()
    (grid / "inbox").mkdir()
    small = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o size=1m none inbox && exec "$@"', "-"]
    receiver = grid.process([*small, RANKCAST, "file", "receive", "receiver-1", "inbox"])
    inbox = Path(f"/proc/{receiver.pid}/cwd/inbox")

    def send(contents):
        (grid / "settings").write_bytes(contents)
        return grid.run("file", "send", "source-1", "settings", "--wait", "receiver-1", "--timeout", "20s")

    assert send(b"former").returncode == 0
    assert "No space left" in send(bytes(2_000_000)).stderr
    assert {file.name: file.read_bytes() for file in inbox.iterdir()} == {"settings": b"former"}
    assert send(bytes(900_000)).returncode == 0


def test_two_senders_of_one_name_and_kills_in_the_middle(grid):
    grid.init()
    grid.start()
    name, receive = "-ä *\\ 1.set", [RANKCAST, "file", "receive", "receiver-1", "inbox"]
    versions, senders, receiver = [os.urandom(15_000_000) for _ in "ab"], [], grid.process(receive)
    for folder, version in zip("ab", versions, strict=True):
        (grid / folder).mkdir()
        (grid / folder / name).write_bytes(version)
        senders.append(
            grid.process([RANKCAST, "file", "send", "source-1", f"{folder}/{name}", "--wait", "receiver-1"])
        )
    eventually("both drafts", lambda: len(list(grid.root.glob("inbox/.*"))) == 2)
    receiver.kill()
    receiver.wait()
    for node in "receiver-1", "source-1":
        grid.kill(node)
        grid.start(node)
    grid.process(receive)

    def are_done():
        assert all(file.read_bytes() in versions for file in grid.root.glob("inbox/[!.]*"))
        return all(sender.poll() is not None for sender in senders)

    eventually("the senders", are_done)
    assert [sender.returncode for sender in senders] == [0, 0] and are_done()
    assert [file.name for file in (grid / "inbox").iterdir()] == [name]
