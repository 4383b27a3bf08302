# Ctrl-C on a terminal made `subscribe --position` skip commands

Found by a tester, on real processes. **Ctrl-C is fixed, and a hang-up is open.**

**How it showed.** The output was a terminal that was read at 9,600 baud. After Ctrl-C, 781 and 809 of 3,000 commands never reached its reader, in that run or the next.

**Cause.** A terminal drops its unread output at a signal's key, and the position was past that.

**Fix.** While it keeps a position, the command sets `NOFLSH` on its terminal, and clears it at the end. A job in the background would be stopped for that, so it does not.

| option | why not |
| --- | --- |
| count what is unread, as for a pipe | A pseudo-terminal hands bytes to its other end at once, so its output queue is always empty. |
| go back by all that a terminal can hold | Every Ctrl-C would repeat hundreds of commands that were read. |

**Cost.** Ctrl-C no longer drops what was typed ahead, and a kill leaves the flag set. A reader that takes over a second for 4 KiB gets up to that much again, with an error that says so.

**After Ctrl-Z and `fg`** another tester saw about 710 skipped, since the shell had cleared the flag. It is now set again within 50 ms. A handler for `SIGCONT` would miss `bg` and then `fg`, for which bash sends none.

**What is left.** A terminal that hangs up loses what it held, as a TCP socket does, and nothing tells the writer how much. So does Ctrl-C while the command is stopped or in the background, since the terminal's modes are then the shell's.

**Tests.** `rankcast/tests/hosts/test_terminals.py`, of which the last two are expected failures.

**Closed.** `--position` is refused on a terminal, and `NOFLSH` is gone: see [consumers](../consumers.md).
