"""Cuts links silently, one direction at a time, by routing their datagrams into a dead end."""

import subprocess

from .mesh import Mesh

_TABLE = 91
_DEAD_END = "rankcast-cut"


def _ip(commands: list[str], *, check: bool = True) -> None:
    batch = ["ip", "-force", "-batch", "-"]
    done = subprocess.run(batch, input="\n".join(commands) + "\n", text=True, capture_output=True)
    if check and done.returncode:
        raise RuntimeError(f"`ip` failed, and cutting links needs it: {done.stderr}")


def own_address(address: str) -> None:
    """Brings up a fresh network namespace."""
    _ip(["link set lo up", f"address add {address}/32 dev lo"])


def divert(device: str) -> None:
    """Sends every datagram that is not cut into a device. What comes back from it is delivered."""
    _ip(
        [
            f"link set {device} txqueuelen 20000 up",
            f"route add default dev {device} table {_TABLE + 1}",
            f"rule add pref 2 iif lo ipproto udp table {_TABLE + 1}",
        ]
    )


class Wires:
    def __init__(self, mesh: Mesh) -> None:
        self._mesh = mesh
        self.cut: set[tuple[str, str]] = set()
        # A run that goes on after a power cut may find these done. Local delivery has to come after
        # the cuts, or links within a host could not be cut.
        _ip(
            [
                f"rule flush table {_TABLE}",
                f"link add {_DEAD_END} type veth peer name {_DEAD_END}2",
                "rule add pref 3 table local",
                "rule del pref 0",
            ],
            check=False,
        )
        _ip([f"link set {_DEAD_END} arp off up", f"route replace default dev {_DEAD_END} table {_TABLE}"])

    def set(self, cut: set[tuple[str, str]]) -> None:
        changes = [("add", wire) for wire in cut - self.cut] + [("del", wire) for wire in self.cut - cut]
        port = self._mesh.port
        _ip(
            [
                f"rule {verb} pref 1 ipproto udp sport {port(a)} dport {port(b)} table {_TABLE}"
                for verb, (a, b) in changes
            ]
        )
        self.cut = cut
