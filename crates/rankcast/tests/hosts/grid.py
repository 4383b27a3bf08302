"""A deployment from `rankcast init`, and its processes. RANKCAST names the binary."""

import json
import os
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest

RANKCAST = os.environ["RANKCAST"]
LOG = ["keeper-1", "keeper-2", "keeper-3", "source-1"]
# Only a hang takes this long.
PATIENCE_S = 60


@contextmanager
def known_bug(what: str) -> Iterator[None]:
    """An assertion that fails in here ends the test as an expected failure. Any other failure is real."""
    try:
        yield
    except AssertionError as error:
        pytest.xfail(f"{what}: {str(error).splitlines()[0]}")


def within(seconds: float, holds: Callable[[], object]) -> bool:
    until = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > until:
            return False
        time.sleep(0.1)
    return True


def eventually(what: str, holds: Callable[[], object]) -> None:
    if not within(PATIENCE_S, holds):
        pytest.fail(f"gave up waiting for {what}")


def sh(*lines: str, under: Sequence[str] = ()) -> None:
    subprocess.run([*under, "sh", "-ec", "\n".join(lines)], check=True)


def read_only(folder: Path) -> list[str]:
    """A prefix for a command that is to find this folder read-only."""
    return ["unshare", "--mount", "sh", "-c", 'mount --bind -o ro "$0" "$0" && exec "$@"', str(folder)]


class Grid:
    def __init__(self, root: Path, stack: ExitStack) -> None:
        self.root, self.stack = root, stack
        root.mkdir()
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}

    def __truediv__(self, name: str) -> Path:
        return self.root / name

    def init(self, *flags: str, rate: int = 100) -> None:
        self.ok("init", ".", "--rate", str(rate), *flags)

    def names(self) -> list[str]:
        return [config.parent.name for config in self.root.glob("*/node.toml")]

    def edit(self, old: str, new: str, file: str = "topology.toml") -> None:
        text = (self / file).read_text()
        assert old in text
        (self / file).write_text(text.replace(old, new, 1))

    def sign(self) -> None:
        """Gives the edited topology to nodes that have yet to start."""
        self.ok("topology", "sign")
        for name in self.names():
            shutil.copy(self / "topology.signed", self / name)

    def run(
        self, *words: str, given: str = "", under: Sequence[str] = ()
    ) -> subprocess.CompletedProcess[str]:
        command = [*under, RANKCAST, *words]
        return subprocess.run(command, cwd=self.root, input=given, capture_output=True, text=True)

    def ok(self, *words: str, given: str = "") -> str:
        done = self.run(*words, given=given)
        if done.returncode:
            pytest.fail(f"rankcast {' '.join(words)}: {done.stderr}")
        return done.stdout

    def process(self, command: Sequence[str], **pipes: Any) -> subprocess.Popen[bytes]:
        """Starts a process, which ends with the test."""
        process = subprocess.Popen(command, cwd=self.root, bufsize=0, **pipes)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def launch(self, name: str, under: Sequence[str] = (), **pipes: Any) -> None:
        self.nodes[name] = self.process([*under, RANKCAST, "node", name], **pipes)

    def answers(self, name: str) -> bool:
        return self.run("status", name).returncode == 0

    def start(self, *names: str) -> None:
        """Starts these nodes, or all that do not run yet."""
        names = names or tuple(name for name in self.names() if name not in self.nodes)
        for name in names:
            self.launch(name)
        eventually("the nodes", lambda: all(map(self.answers, names)))

    def kill(self, *names: str) -> None:
        for name in names:
            self.nodes[name].kill()
            self.nodes.pop(name).wait()

    def far_machine(self, net: str = "10.9.0", behind: Sequence[str] = ()) -> list[str]:
        """Makes a machine at NET.2, which `near` on another reaches from NET.1. Returns its prefix."""
        holder = self.process(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep inf"], stdout=subprocess.PIPE
        )
        assert holder.stdout and holder.stdout.readline()
        far = ["nsenter", "--net", f"--target={holder.pid}"]
        sh(f"ip link add near type veth peer name far netns {holder.pid}", under=behind)
        sh(f"ip address add {net}.1/24 dev near", "ip link set near up", under=behind)
        sh(f"ip address add {net}.2/24 dev far", "ip link set far up", "ip link set lo up", under=far)
        return far

    def publish(self, *lines: str) -> None:
        self.ok("publish", "source-1", "--format", "lines", "--timeout", "50s", given="\n".join(lines))

    def load(self, rate: int) -> None:
        """Publishes full batches until the test ends."""
        command = [RANKCAST, "publish", "source-1", "--format", "chunks", "--quiet"]
        pipe = self.process(command, stdin=subprocess.PIPE).stdin

        def offer() -> None:
            with suppress(BrokenPipeError):
                while pipe and pipe.write(bytes(48_000)):
                    time.sleep(1 / rate)

        threading.Thread(target=offer, daemon=True).start()

    def first(self, receiver: str, seconds: int = 15, start: str = "oldest") -> str:
        """The first batch that a subscriber gets, or nothing if none comes in time."""
        words = ["subscribe", receiver, "--from", start, "--stale", "--count", "1", "--format", "raw"]
        return self.run(*words, under=["timeout", str(seconds)]).stdout

    def status(self) -> Any:
        return json.loads(self.ok("status", "monitor", "--json"))

    def shown(self, name: str) -> Any:
        """What the monitor shows of a node."""
        return next(node for node in self.status()["nodes"] if node["name"] == name)

    def is_live(self, name: str) -> bool:
        return bool(self.shown(name)["streams"].get("north", {}).get("state") == "live")

    def events(self, name: str, event: str) -> list[Any]:
        lines = map(json.loads, self.ok("events", name).splitlines())
        return [line for line in lines if line["event"] == event]

    def alarms(self, name: str) -> set[str]:
        return {alarm["kind"] for alarm in self.events(name, "alarm")}
