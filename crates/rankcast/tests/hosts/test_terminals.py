"""`subscribe --position` on a terminal that is read slowly, as a serial console is."""

import os
import pty
import signal
import termios
from contextlib import suppress
from pathlib import Path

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


def clear(screen, mode):
    modes = termios.tcgetattr(screen)
    modes[3] &= ~mode
    termios.tcsetattr(screen, termios.TCSANOW, modes)


def keeps_output(screen):
    return termios.tcgetattr(screen)[3] & termios.NOFLSH


def press_ctrl_c(screen):
    """Returns the lines that are shown from then on."""
    clear(screen, termios.ECHO)
    screen.write(b"\x03")
    return shown_on(screen)


def shown_on(screen):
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
    assert not keeps_output(screen)
    assert shown + rest(grid) == LINES


def stop_as_a_shell_does(process, screen):
    """At Ctrl-Z, a shell puts its own modes back, and `fg` leaves them so."""
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    clear(screen, termios.NOFLSH | termios.ECHO)


def test_nor_after_ctrl_z_and_fg(grid):
    process, screen = on_a_full_terminal(grid)
    stop_as_a_shell_does(process, screen)
    process.send_signal(signal.SIGCONT)
    eventually("a terminal that keeps its output", lambda: keeps_output(screen))
    shown = press_ctrl_c(screen)
    assert process.wait() == 0
    assert not keeps_output(screen)
    assert shown + rest(grid) == LINES


def test_nor_while_a_shell_has_the_terminal(grid):
    process, screen = on_a_full_terminal(grid)
    stop_as_a_shell_does(process, screen)
    screen.write(b"\x03")
    # A key is taken after its write has returned.
    eventually(
        "the signal", lambda: "ShdPnd:\t0000000000000002" in Path(f"/proc/{process.pid}/status").read_text()
    )
    process.send_signal(signal.SIGCONT)
    shown = shown_on(screen)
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
