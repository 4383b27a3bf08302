"""A generated mesh behind the real console, with a status that a test writes. No node runs."""

import json
import os
import random
import subprocess
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Json = dict[str, Any]
PROGRAM = Path(os.environ["RANKCAST"]).parent / "examples/mock_monitor"
STREAMS = [f"source{number}" for number in range(1, 7)]


class Mock:
    def __init__(self, address: str, file: Path) -> None:
        self.address, self.file = address, file
        self.map: Json = {"nodes": []}
        self.heal()
        self.map = json.loads(self.get("map.json"))
        self.heal()

    def get(self, path: str) -> bytes:
        return bytes(urllib.request.urlopen(f"{self.address}/{path}").read())

    def save(self) -> None:
        self.file.with_suffix(".new").write_text(json.dumps(self.status))
        self.file.with_suffix(".new").replace(self.file)

    def heal(self) -> None:
        self.nodes = {node["name"]: healthy(node["name"], node["role"]) for node in self.map["nodes"]}
        self.status: Json = {
            "node": "monitor1",
            "version": 1,
            "writers": {stream: stream for stream in STREAMS},
            "nodes": list(self.nodes.values()),
        } | {key: [] for key in ["named", "suspected", "unverifiable", "bad_links", "entry_links"]}
        self.save()

    def report(self, names: set[str], kind: str) -> int:
        """Has their other neighbours report the links from these nodes, and returns how many those are."""
        reports = [
            {"link": link["name"], "ends": ends, "kind": kind, "loss": None}
            for link in self.map["links"]
            for ends in [link["ends"], link["ends"][::-1]]
            if ends[0] in names and ends[1] not in names
        ]
        self.status["bad_links"] += reports
        return len(reports)

    def kill(self, names: set[str]) -> int:
        for name in names:
            self.nodes[name].update(unheard=True, heard_ms_ago=9000)
        return self.report(names, "down")

    def where(self, key: str, value: str) -> set[str]:
        return {node["name"] for node in self.map["nodes"] if node[key] == value}


def healthy(name: str, role: str) -> Json:
    standing = {"state": "standby" if "standby" in name else "live", "newest": 1_200_000, "lag": 0}
    streams = {"receiver": STREAMS, "relay": [], "monitor": []}.get(role, [name.split("-")[0]])
    rates = {"acknowledged": 2000} if name in STREAMS else {}
    if role == "receiver":
        delay = 12_000 * random.Random(name).randrange(8000, 30_000)
        rates = {"receptions": 12_000, "timed": 12_000, "repaired": 12, "delay_microseconds": delay}
    return {
        "name": name,
        "role": role,
        "heard_ms_ago": 900,
        "unheard": False,
        "version": 1,
        "counters": {counter: 600 * rate for counter, rate in rates.items()},
        "rates": rates,
        "streams": {stream: dict(standing) for stream in streams},
    }


@contextmanager
def serve(folder: Path, receivers: int, *options: str) -> Iterator[Mock]:
    file = folder / f"status-{receivers}.json"
    with subprocess.Popen(
        [PROGRAM, file, str(receivers), *options], stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            assert process.stdout
            yield Mock(process.stdout.readline().strip(), file)
        finally:
            process.kill()
