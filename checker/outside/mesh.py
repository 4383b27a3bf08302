"""The mesh under test, and its set-up by the steps of docs/deploying.md."""

import itertools
import json
import math
import shutil
import subprocess
from dataclasses import asdict, dataclass, field
from functools import cached_property
from pathlib import Path

from .conditions import Conditions

T = 4
RETENTION = 35
"""The least that a topology allows, which leaves the 30 s promise the least room."""
MEAN_BYTES = 36_000
KEEP, LEAST_KEEP_BYTES = 600, 10**9
"""The default `keep_s`, and the least default `keep_mb`."""
BESIDE_A_BATCH, PER_PUBLISHER, LEAST_ROOM, LATE = 700, 20, 200_000, 10
"""The terms of the manual's formula for a keeper's room."""
DECLARED_LOSS = 0.01
"""A link's default."""
FIRST_PORT = 9100
ADDRESS = "198.51.100.1"
"""Reserved for examples, and seen only inside a run's own network namespace."""

CORES = ["core-1", "core-2", "core-3"]
EDGES = ["edge-1", "edge-2", "edge-3", "edge-4"]
MONITORS = ["monitor-1", "monitor-2"]
UPLINKS = {
    "sub-1": ["edge-1"],
    "sub-2": ["edge-2"],
    "sub-3": ["edge-1", "edge-3"],
    "sub-4": ["edge-2", "edge-4"],
    "sub-5": ["edge-3", "edge-4"],
    "sub-6": ["edge-3", "edge-4"],
}
"""Two receivers have one uplink each, so no plan can steer them clear of its lies."""
GROUPS = {"even": ["sub-2", "sub-4", "sub-6"], "twice-fed": ["sub-3", "sub-4", "sub-5", "sub-6"]}


def members(names: list[str] | None) -> set[str]:
    """The receivers that an address stands for."""
    return {receiver for name in names or UPLINKS for receiver in GROUPS.get(name, [name])}


@dataclass(frozen=True)
class Stream:
    name: str
    rate: int
    keeper_count: int
    keeps: bool = False
    """Whether it keeps batches past the retention time, as by default."""

    def room(self, publishers: int) -> int:
        """The disk that the manual asks for."""
        traffic = self.rate * (MEAN_BYTES + BESIDE_A_BATCH) + publishers * PER_PUBLISHER
        return max(2 * traffic * (RETENTION + LATE) + LEAST_ROOM, LEAST_KEEP_BYTES * self.keeps)

    @property
    def kept(self) -> float:
        """How long the default bound holds batches at the declared rate."""
        fits = self.room(0) // (self.rate * (MEAN_BYTES + BESIDE_A_BATCH)) - LATE
        return min(fits, KEEP) if self.keeps else RETENTION

    @property
    def sources(self) -> list[str]:
        return [f"{self.name}-a", f"{self.name}-b"]

    @property
    def keepers(self) -> list[str]:
        return [f"{self.name}-k{number + 1}" for number in range(self.keeper_count)]


@dataclass(frozen=True)
class Mesh:
    """Everything about a run follows from these."""

    seed: int
    duration: float
    rate: int
    hosts: list[str]
    offered: float = 1
    """Scales what publishers offer, so that small hosts can try what a high declared rate turns on."""
    conditions: Conditions = field(default_factory=Conditions)
    turns: bool = False
    """Narrows the busier stream's ways into the mesh, until its flights must take turns among them."""
    commands: bool = False
    """Its clients use addresses, receipts and replies, and standbys take over by themselves."""

    @property
    def isolated(self) -> bool:
        """Whether it runs in a network namespace of its own."""
        return self.hosts == [ADDRESS]

    @property
    def emulated(self) -> bool:
        """Whether the checker imposes the link conditions. Between hosts, they describe the network."""
        return self.isolated and self.conditions != Conditions()

    @cached_property
    def streams(self) -> list[Stream]:
        return [Stream("north", self.rate, 3), Stream("south", max(self.rate // 5, 5), 5, keeps=True)]

    @cached_property
    def roles(self) -> dict[str, str]:
        names = {
            "source": [source for stream in self.streams for source in stream.sources],
            "keeper": [keeper for stream in self.streams for keeper in stream.keepers],
            "relay": CORES + EDGES,
            "receiver": list(UPLINKS),
            "monitor": MONITORS,
        }
        return {name: role for role, group in names.items() for name in group}

    @cached_property
    def links(self) -> list[tuple[str, str]]:
        links = [*itertools.product(CORES, EDGES), *itertools.product(MONITORS, CORES[1:])]
        links += [(edge, receiver) for receiver, edges in UPLINKS.items() for edge in edges]
        for stream in self.streams:
            links += itertools.combinations(stream.keepers, 2)
            links += itertools.product(stream.sources, stream.keepers + CORES)
            links += itertools.product(stream.keepers, CORES[1:])
        return links

    def neighbours(self, node: str) -> list[str]:
        return [b if a == node else a for a, b in self.links if node in (a, b)]

    def host(self, node: str) -> int:
        """Nodes are dealt out in turn. A standby joins its source, so that one publisher reaches both."""
        first = next((stream.sources[0] for stream in self.streams if node in stream.sources), node)
        return list(self.roles).index(first) % len(self.hosts)

    def port(self, node: str) -> int:
        return FIRST_PORT + list(self.roles).index(node)

    def topology(self, deployment: str, operator: str, keys: dict[str, str]) -> str:
        settings = {"deployment": deployment, "operators": [operator], "t": T, "retention_s": RETENTION}
        settings["failover"] = "auto" if self.commands else "manual"
        plan = {"plan": "n-1" if self.seed % 3 == 0 else "lean", "quarantine": self.seed % 2 == 0}
        tables = [_keys(**settings, **plan)]
        for stream in self.streams:
            members = _keys(name=stream.name, sources=stream.sources, keepers=stream.keepers)
            keep = {} if stream.keeps else {"keep_s": 0}
            tables.append("[[stream]]\n" + members + _keys(rate=stream.rate, batch_bytes=MEAN_BYTES, **keep))
        for name, role in self.roles.items():
            address = f"{self.hosts[self.host(name)]}:{self.port(name)}"
            tables.append("[[node]]\n" + _keys(name=name, role=role, key=keys[name], address=address))
            if self.commands and (groups := [group for group in GROUPS if name in GROUPS[group]]):
                tables[-1] += _keys(groups=groups)
        for a, b in self.links:
            cap = {"capacity_mbit": mbit} if (mbit := self.capacity_mbit(a, b)) < math.inf else {}
            tables.append("[[link]]\n" + _keys(name=f"{a}--{b}", ends=[a, b], **cap))
        return "\n".join(tables)

    def capacity_mbit(self, a: str, b: str) -> float:
        payloads = [stream.rate * MEAN_BYTES * 8 / 10**6 for stream in self.streams]
        if b in UPLINKS:
            # Catching up has to compete for it.
            return max(int(3 * sum(payloads)), 30)
        if self.turns and a in self.streams[0].sources and b in CORES:
            # The three together carry whole flights, but not a flow that pays for spares on each.
            return 0.75 * payloads[0]
        return math.inf

    def deploy(self, binary: Path, folder: Path) -> None:
        """Writes the operator's files, and a folder for each node."""

        def rankcast(*arguments: str) -> str:
            return subprocess.run(
                [binary, *arguments], cwd=folder, check=True, capture_output=True, text=True
            ).stdout.strip()

        folder.mkdir(parents=True)
        operator = rankcast("keygen", "operator", "operator.key")
        keys = {name: rankcast("keygen", "node", name) for name in self.roles}
        (folder / "topology.toml").write_text(self.topology(rankcast("keygen", "deployment"), operator, keys))
        rankcast("topology", "sign")
        for name in self.roles:
            shutil.copy(folder / "topology.signed", folder / name)
        self.save(folder)

    def save(self, folder: Path) -> None:
        (folder / "mesh.json").write_text(json.dumps(asdict(self)))

    @staticmethod
    def load(folder: Path) -> "Mesh":
        saved = json.loads((folder / "mesh.json").read_text())
        return Mesh(**saved | {"conditions": Conditions(**saved["conditions"])})


def _keys(**values: object) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())
