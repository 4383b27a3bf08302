"""`subscribe` on a terminal, which drops unread output at Ctrl-C or a hang-up, and does not say how much."""

import os
import pty
import subprocess

from grid import RANKCAST, Grid, eventually

SUBSCRIBE = ("subscribe", "receiver-1", "--from", "oldest")


def test_a_position_is_refused_on_a_terminal(grid: Grid) -> None:
    grid.init()
    grid.start()
    grid.publish("first")
    for end in (ends := pty.openpty()):
        grid.stack.callback(os.close, end)
    process = grid.process([RANKCAST, *SUBSCRIBE, "--position", "at"], stdout=ends[1], stderr=subprocess.PIPE)
    assert b"--position needs --exec" in process.communicate()[1]
    assert process.returncode == 1 and not (grid / "at").exists()


def test_ctrl_c_lets_a_consumers_command_finish_and_repeats_nothing(grid: Grid) -> None:
    grid.init()
    grid.start()
    grid.publish("first", "second")
    screen, line = pty.openpty()
    grid.stack.callback(os.close, screen)
    script = "touch begun; until [ -e go ]; do sleep 0.01; done; cat >> acted"
    consumer = (*SUBSCRIBE, "--consumer", "c", "--exec", script)
    with os.fdopen(line, "wb") as terminal:
        process = grid.process(["setsid", "--ctty", RANKCAST, *consumer], stdin=terminal, stdout=terminal)
    eventually("the command", (grid / "begun").exists)
    os.write(screen, b"\x03")
    assert os.read(screen, 2) == b"^C"
    (grid / "go").touch()
    assert process.wait() == 0
    assert (grid / "acted").read_text() == "first"
    grid.ok(*consumer, "--count", "1")
    assert (grid / "acted").read_text() == "firstsecond"
