"""One node's process and disk."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from .records import Journal
from .schedule import Kind, Lie


def _replace(folder: Path, original: Path) -> None:
    """A power cut leaves the old folder, none, or a copy that is whole but for a keeper's log."""
    draft, discarded = folder.with_suffix(".draft"), folder.with_suffix(".discarded")
    for leftover in draft, discarded:
        shutil.rmtree(leftover, ignore_errors=True)
    shutil.copytree(original, draft, ignore=shutil.ignore_patterns("*.sock"))
    for path in draft.rglob("*"):
        if path.is_file() and not path.name.startswith("log-"):
            with path.open("rb") as file:
                os.fsync(file.fileno())
    if folder.exists():
        folder.rename(discarded)
    draft.rename(folder)
    shutil.rmtree(discarded, ignore_errors=True)


def _proc(pid: int) -> Path:
    """A run numbers its processes afresh, and /proc goes by the machine's numbers."""
    handle = os.pidfd_open(pid)
    (outer,) = re.findall(r"^Pid:\s*(\d+)", Path(f"/proc/self/fdinfo/{handle}").read_text(), re.MULTILINE)
    os.close(handle)
    return Path("/proc", outer)


def _processor(pid: int) -> tuple[float, float, float]:
    """The seconds that its threads have run and waited to run, and that the cores it may use have idled."""
    ran = waited = 0
    for path in _proc(pid).glob("task/*/schedstat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread ended meanwhile.
            times = path.read_text().split()
            ran, waited = ran + int(times[0]), waited + int(times[1])
    cores = {f"cpu{core}" for core in os.sched_getaffinity(pid)}
    lines = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    idle = sum(int(line[4]) + int(line[5]) for line in lines if line[0] in cores)
    return ran / 1e9, waited / 1e9, idle / os.sysconf("SC_CLK_TCK")


class Node:
    def __init__(
        self, name: str, program: list[str], deployment: Path, work: Path, records: Path, log: Journal
    ) -> None:
        self.name, self.folder = name, work / name
        self._program, self._records, self._log = program, records, log
        self._new, self._old = deployment / name, work / "old" / name
        self._events, self._events_read = Journal(records / "events" / f"{name}.jsonl"), 0
        self._process: subprocess.Popen[bytes] | None = None
        self._paused, self._most_memory = False, 0
        self._sample: tuple[float, tuple[float, float, float]] | None = None
        if not self.folder.exists():
            _replace(self.folder, self._new)

    def run(self, lies: list[Lie], seed: int, zero: float) -> None:
        """Starts it or wakes it, unless it is running."""
        if self._process and (status := self._process.poll()) is not None:
            self._log.add("crashed", node=self.name, status=status)
            self._log.add("down", node=self.name, how="crashed", until=time.time())
            self._process = None
        if self._process and not self._paused:
            return
        since = time.time()
        if self._process:
            self._process.send_signal(signal.SIGCONT)
        else:
            self._process, self._sample = self._spawn(lies, seed, zero), None
        self._paused = False
        self._log.add("up", node=self.name, since=since)

    def pause(self, why: str = "pause") -> None:
        if self._process and not self._paused:
            at = time.time()
            os.kill(self._process.pid, signal.SIGSTOP)
            # Its other threads run on until one has taken the signal.
            os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            self._log.add("down", node=self.name, how=why, at=at, until=time.time())
            self._paused = True

    def kill(self, disk: Kind = "intact") -> None:
        if not self._process:
            return
        at = time.time()
        self._process.kill()
        self._log.add("down", node=self.name, how=disk, at=at, until=time.time())
        self._process.communicate()
        self._process = None
        self.copy_events()
        if disk != "intact":
            _replace(self.folder, self._old if disk == "old" and self._old.exists() else self._new)
            self._events_read = 0

    def back_up(self) -> None:
        """Copies its disk, frozen until the next `run`, for it to be put back to later."""
        self.pause("backup")
        _replace(self._old, self.folder)

    def disk_use(self) -> int:
        used = 0
        for path in self.folder.glob("data/*"):
            with contextlib.suppress(FileNotFoundError):  # It expired meanwhile.
                used += path.stat().st_blocks * 512
        return used

    def note_memory(self) -> None:
        """Records each new peak of what it has had resident."""
        status = (_proc(self._process.pid) / "status").read_text() if self._process else ""
        if (peak := re.search(r"VmHWM:\s*(\d+) kB", status)) and int(peak[1]) * 1024 > self._most_memory:
            self._most_memory = int(peak[1]) * 1024
            self._log.add("memory", node=self.name, bytes=self._most_memory)

    def note_processor(self) -> None:
        """Records about once a second how much it ran, and how much it waited to."""
        now, before = time.time(), self._sample
        if not self._process or (before and now < before[0] + 1):
            return
        self._sample = now, _processor(self._process.pid)
        if before:
            ran, waited, idle = (
                max(new - old, 0) for new, old in zip(self._sample[1], before[1], strict=True)
            )
            self._log.add(
                "processor", node=self.name, since=before[0], at=now, ran=ran, waited=waited, idle=idle
            )

    def copy_events(self) -> None:
        """Takes its new events to where no fault reaches."""
        path = self.folder / "events.jsonl"
        if not path.exists() or path.stat().st_size <= self._events_read:
            return
        with path.open("rb") as file:
            file.seek(self._events_read)
            lines = file.read().split(b"\n")[:-1]
        self._events_read += sum(len(line) + 1 for line in lines)
        # A power cut can leave zeros in place of lines.
        for event in (json.loads(line) for line in lines if line.startswith(b"{") and b"\0" not in line):
            self._events.add(event["event"], at=event["at_us"] / 1e6, event=event)

    def _spawn(self, lies: list[Lie], seed: int, zero: float) -> subprocess.Popen[bytes]:
        with (self._records / f"{self.name}.log").open("ab") as output:
            command = ["lab", "node", self.name] if lies else ["node", str(self.folder)]
            process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *self._program, *command],
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=output,
                bufsize=0,
                start_new_session=True,  # A shell that ends hangs up on the stopped processes of its jobs.
            )
        if lies and process.stdin:
            (self._records / "nodes" / self.name).mkdir(parents=True, exist_ok=True)
            process.stdin.write(json.dumps(self._liar_setup(lies, seed, zero)).encode() + b"\n")
        return process

    def _liar_setup(self, lies: list[Lie], seed: int, zero: float) -> dict[str, object]:
        """The product cannot lie, so liars are the lab's. This is all that the checker takes from it."""
        liars = [
            {"relay": self.name, "kind": lie.kind, "from": lie.start, "until": lie.end, "rank": lie.rank}
            | {"amount": {"share": 0.4}, "every": 0, "victims": [], "colluders": [], "accuse": None}
            | {"spares_only": False, "delay": 0}
            for lie in lies
        ]
        return {
            "name": self.name,
            "folder": str(self.folder),
            "records": str(self._records),
            "seed": seed,
            "post": {"seed": seed, "liars": [[index, liar, 0] for index, liar in enumerate(liars)]},
            "links": [],
            "real_links": True,
            "usage_period": {"secs": 60, "nanos": 0},
            "orders": [{"Begin": int(zero * 1e6)}],
        }
