"""`subscribe --position` on a terminal that is read slowly, as a serial console is."""

import os
import pty
import termios
from contextlib import suppress

from grid import RANKCAST, eventually, known_bug

SUBSCRIBE = ("subscribe", "receiver-1", "--from", "oldest", "--format", "lines", "--position", "at")
# More than a terminal holds.
LINES = [f"{number:0100}" for number in range(2000)]


def position(grid):
    return int((grid / "at").read_text().split("/")[-1]) if (grid / "at").exists() else 1


def on_a_full_terminal(grid):
    """Returns the command, once it has filled its terminal, and that terminal's other end."""
    grid.init(rate=2000)
    grid.start()
    grid.publish(*LINES)
    screen, line = pty.openpty()
    with os.fdopen(line, "wb") as line:
        process = grid.process(["setsid", "--ctty", RANKCAST, *SUBSCRIBE], stdin=line, stdout=line)
    # The first 4 KiB count as the reader's, and outlast any signal.
    eventually("a backlog", lambda: position(grid) > 80)
    return process, grid.stack.enter_context(os.fdopen(screen, "r+b", buffering=0))


def rest(grid):
    return grid.ok(*SUBSCRIBE, "--count", str(len(LINES) + 1 - position(grid))).split()


def press_ctrl_c(screen, cleared=0):
    """Returns the lines that are shown from then on."""
    modes = termios.tcgetattr(screen)
    modes[3] &= ~(termios.ECHO | cleared)
    termios.tcsetattr(screen, termios.TCSANOW, modes)
    screen.write(b"\x03")
    shown = b""
    # A terminal whose line has closed fails the read.
    with suppress(OSError):
        while True:
            shown += os.read(screen.fileno(), 1024)
    return shown.decode().split()


def test_ctrl_c_skips_nothing_and_leaves_the_terminal_as_it_was(grid):
    process, screen = on_a_full_terminal(grid)
    shown = press_ctrl_c(screen)
    assert process.wait() == 0
    assert not termios.tcgetattr(screen)[3] & termios.NOFLSH
    assert shown + rest(grid) == LINES


def test_nor_once_a_shell_has_put_its_own_modes_back(grid):
    process, screen = on_a_full_terminal(grid)
    shown = press_ctrl_c(screen, cleared=termios.NOFLSH)
    process.wait()
    given = shown + rest(grid)
    with known_bug("what the terminal dropped is skipped"):
        assert given == LINES


def test_nor_does_a_terminal_that_hangs_up(grid):
    process, screen = on_a_full_terminal(grid)
    screen.close()
    process.wait()
    given = rest(grid)
    with known_bug("what a terminal left unread is skipped"):
        assert given == LINES
