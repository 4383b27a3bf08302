#!/usr/bin/env python3
"""Runs one mesh for long under load, faults and a liar, and shows whether its use of resources stays flat.

Half of the nodes are never restarted, since a restart would hide a leak.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

MESH = """
generate = { sources = 2, relays = 6, receivers = 8 }
links = { loss = 0.01 }
quarantine = false
traffic = { rate = 60, arrivals = "poisson" }

[[liar]]
relay = "relay1"
"""
FAULTS = [
    'kind = "kill"\nnodes = "relay2"\nfor = 5',
    'kind = "kill"\nnodes = "source1-keeper1"\nfor = 3\ndisk = "empty"',
    'kind = "pause"\nnodes = "relay3"\nfor = 4',
    'kind = "partition"\nnodes = ["receiver1", "receiver2"]\nfor = 10',
    'kind = "kill"\nnodes = "source2"\nfor = 2',
    'kind = "kill"\nnodes = "receiver3"\nfor = 8',
    'kind = "partition"\nnodes = "relay4"\none_way = true\nfor = 5',
    'kind = "pause"\nnodes = "source2-keeper2"\nfor = 6',
]
FAULT_GAP_S = 30
SAMPLE_GAP_S = 10
COLUMNS = 6


def scenario(duration: int) -> str:
    times = range(FAULT_GAP_S, duration - FAULT_GAP_S, FAULT_GAP_S)
    faults = [f"[[fault]]\nat = {at}\n{FAULTS[turn % len(FAULTS)]}\n" for turn, at in enumerate(times)]
    return "\n".join([f"duration = {duration}", MESH, *faults])


def sample(lab: int, work: Path) -> dict[str, float]:
    """Totals over the lab's nodes."""
    totals: dict[str, float] = defaultdict(float)
    for task in Path(f"/proc/{lab}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            for child in (task / "children").read_text().split():
                totals["memory, MB"] += int(Path(f"/proc/{child}/statm").read_text().split()[1]) * 4096 / 1e6
                totals["file handles"] += len(list(Path(f"/proc/{child}/fd").iterdir()))
    used = subprocess.run(["du", "-sb", work], capture_output=True, text=True, check=False).stdout
    totals["disk, MB"] = int(used.split()[0]) / 1e6
    return totals


def stolen() -> float:
    """Seconds for which a virtual machine's host has withheld its cores, since it started."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def latencies(records: Path) -> list[float]:
    """Each batch's time from source1 to receiver8, neither of which is restarted, in milliseconds."""
    with (records / "nodes/source1/published-source1.jsonl").open() as lines:
        offered = {e["request"]: e["at_us"] for e in map(json.loads, lines) if e["was"] == "offered"}
    with (records / "nodes/receiver8/received.jsonl").open() as lines:
        batches = (e for e in map(json.loads, lines) if e["got"] == "batch" and e["stream"] == 0)
        return [(e["at_us"] - offered[e["request"]]) / 1e3 for e in batches]


def row(name: str, series: list[float], quantile: float) -> str:
    parts = [
        sorted(series[len(series) * i // COLUMNS : len(series) * (i + 1) // COLUMNS]) for i in range(COLUMNS)
    ]
    return f"{name:<28}" + "".join(f"{part[int(quantile * (len(part) - 1))]:>10.1f}" for part in parts)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rankcast", help="the binary")
    parser.add_argument("--duration", type=int, default=3600, help="seconds, at least 60")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        file, work, records = (Path(scratch, name) for name in ("soak.toml", "work", "records"))
        file.write_text(scenario(args.duration))
        work.mkdir()
        lab = subprocess.Popen([args.rankcast, "lab", "run", file, "--work-dir", work, "--out", records])
        series: dict[str, list[float]] = defaultdict(list)
        for _ in range(args.duration // SAMPLE_GAP_S):
            before = stolen()
            time.sleep(SAMPLE_GAP_S)
            series["stolen, core-s"].append(stolen() - before)
            if lab.poll() is not None:
                return lab.returncode
            for name, value in sample(lab.pid, work).items():
                series[name].append(value)
        status = lab.wait()
        print(f"\nIn {COLUMNS} equal parts of the run:")
        for name, values in series.items():
            print(row(f"{name} (median)", values, 0.5), row(f"{name} (most)", values, 1.0), sep="\n")
        delays = latencies(records)
        print(row("latency, ms (p50)", delays, 0.5), row("latency, ms (p99)", delays, 0.99), sep="\n")
        return status


if __name__ == "__main__":
    raise SystemExit(main())
