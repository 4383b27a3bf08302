"""Real nodes on a wire that flips bits under real UDP checksums. RANKCAST names the binary.

It changes the routes, so it needs a network namespace of its own: run it under `unshare --net`.
"""

import fcntl
import json
import os
import random
import select
import signal
import socket
import struct
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

RANKCAST = os.environ["RANKCAST"]
TUNSETIFF, TUN_WITHOUT_PACKET_INFO = 0x400454CA, 0x1001
HEADERS = 28


def ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def eventually(what: str, holds: Callable[[], object]) -> None:
    until = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < until, f"gave up waiting for {what}"
        time.sleep(0.2)


class Wire(threading.Thread):
    """What is sent to one port passes through here, with its checksum filled in."""

    def __init__(self, port: int) -> None:
        super().__init__()
        self.loss = self.flips = 0.0
        self.port, self.ended = port, False
        self.device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.device, TUNSETIFF, struct.pack("16sH22x", b"wire", TUN_WITHOUT_PACKET_INFO))
        for setting, value in [("wire/accept_local", 1), ("wire/rp_filter", 0), ("all/rp_filter", 0)]:
            Path("/proc/sys/net/ipv4/conf", setting).write_text(str(value))
        ip(
            "link set wire txqueuelen 20000 up",
            "route add default dev wire table 9",
            f"rule add pref 1 iif lo ipproto udp dport {port} table 9",
        )
        self.start()

    def run(self) -> None:
        while not self.ended:
            if select.select([self.device], [], [], 0.1)[0]:
                packet = bytearray(os.read(self.device, 2048))
                if random.random() < self.flips:
                    packet[random.randrange(HEADERS, len(packet))] ^= 1
                if random.random() >= self.loss:
                    os.write(self.device, packet)

    def end(self) -> None:
        self.ended = True
        self.join()
        ip("rule del pref 1")
        os.close(self.device)


class Grid:
    """The nodes of `rankcast init` under load, with a wire before receiver-1."""

    def __init__(self, root: Path, stack: ExitStack) -> None:
        self.root, self.stack = root, stack
        subprocess.run([RANKCAST, "init", root, "--rate", "100", "--address", "10.0.0.1"], check=True)
        listed = tomllib.loads((root / "topology.toml").read_text())["node"]
        self.ports = {node["name"]: int(node["address"].split(":")[1]) for node in listed}
        self.wire = Wire(self.ports["receiver-1"])
        stack.callback(self.wire.end)
        self.nodes = {name: self.spawn("node", name) for name in self.ports}
        eventually("the source", (root / "source-1/api.sock").exists)
        self.spawn("publish", "source-1", "/dev/urandom", "--format", "chunks", "--quiet")
        # A receiver with no subscriber rests from the feed once it has missed 3 s, as it may on a busy host.
        for name in ("receiver-1", "receiver-2"):
            eventually(name, (root / name / "api.sock").exists)
            self.spawn("subscribe", name, "--from", "now", "--format", "raw")
        eventually("batches", lambda: self.count("receiver-1", "timed") > 50)

    def spawn(self, *arguments: str) -> subprocess.Popen[bytes]:
        process = subprocess.Popen([RANKCAST, *arguments], cwd=self.root, stdout=subprocess.DEVNULL)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def status(self) -> Any:
        asked = subprocess.run([RANKCAST, "status", "monitor", "--json"], cwd=self.root, capture_output=True)
        return json.loads(asked.stdout or '{"nodes": [], "bad_links": []}')

    def count(self, name: str, counter: str) -> int:
        return sum(
            node["counters"].get(counter, 0) for node in self.status()["nodes"] if node["name"] == name
        )

    def blamed(self, *kinds: str) -> set[str]:
        """The nodes whose inbound links have one of these faults."""
        return {bad["ends"][1] for bad in self.status()["bad_links"] if bad["kind"] in kinds}


@pytest.fixture(scope="module")
def host() -> None:
    devices = json.loads(subprocess.check_output(["ip", "-json", "link"]))
    assert not any("UP" in device["flags"] for device in devices), "run this under `unshare --net`"
    ip("link set lo up", "address add 10.0.0.1/32 dev lo", "rule add pref 2 table local", "rule del pref 0")


@pytest.fixture
def grid(host: None, tmp_path: Path) -> Iterator[Grid]:
    with ExitStack() as stack:
        yield Grid(tmp_path / "grid", stack)


def test_flipped_bits_hide_no_loss_and_are_put_down_to_the_link(grid: Grid) -> None:
    grid.wire.loss, grid.wire.flips = 0.08, 0.005
    eventually("the loss", lambda: any((bad["loss"] or 0) > 0.06 for bad in grid.status()["bad_links"]))
    eventually("the damage", lambda: grid.blamed("corrupting"))
    assert grid.blamed("lossy", "corrupting") == {"receiver-1"}
    eventually("the count", lambda: grid.count("receiver-1", "bad_checksums"))
    assert grid.count("receiver-1", "overflowed") == 0


def test_a_real_overflow_beside_flipped_bits_blames_no_sound_link(grid: Grid) -> None:
    grid.wire.flips = 0.005
    victim = grid.nodes["receiver-2"]
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        # A link is blamed only for 20 runs of loss or more.
        for _ in range(30):
            victim.send_signal(signal.SIGSTOP)
            # More than the 64 MiB that a node asks for, which the kernel doubles.
            for _ in range(2400):
                stranger.sendto(bytes(60_000), ("10.0.0.1", grid.ports["receiver-2"]))
            time.sleep(0.05)
            victim.send_signal(signal.SIGCONT)
            time.sleep(0.05)
    timed = grid.count("receiver-2", "timed")
    eventually("enough datagrams to judge by", lambda: grid.count("receiver-2", "timed") > timed + 700)
    assert grid.blamed("lossy", "corrupting") <= {"receiver-1"}
    # Its bad checksums passed for overflows while those lasted, so its report may be yet to come.
    eventually("the damage", lambda: grid.blamed("corrupting"))
    assert grid.count("receiver-2", "overflowed") > 0
    assert grid.count("receiver-2", "bad_checksums") == 0
    assert grid.blamed("lossy", "corrupting") == {"receiver-1"}
