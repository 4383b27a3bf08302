#!/usr/bin/env python3
"""Measures each role's processor time and wake-ups for a batch on real processes, and compares two builds.

    scripts/costs.py full BUILD --threads      # one build's account, thread by thread
    scripts/costs.py lone OLD NEW              # what NEW costs beside OLD
    scripts/costs.py hops OLD NEW --apart -- --scale 0.5

The mesh is a scenario file, or `full`, `lone` or `hops` for scenarios/bench/cost-*.toml. Each of those needs
three or four cores, so give the script its own with `taskset`. Words after `--` go to `lab run`.

On a shared host whole runs differ by a tenth, so two builds are compared at the same moment. Nodes with odd
numbers run one build, and the others run the other. In a second run they swap, which cancels both the host's
drift and the differences between nodes. NEW also runs the lab and its clients. If the builds cannot talk to
each other, or the clients are what has changed, `--apart` runs a whole mesh of each side by side.
"""

import argparse
import json
import math
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any, NamedTuple

BENCH = Path(__file__).resolve().parent.parent / "scenarios" / "bench"
ROLES = ("source", "keeper", "relay", "receiver")
# The first seconds of a load are left out, as nodes then touch new memory and the liar is not yet named.
WARM_UP_S = 2.0


class Cost(NamedTuple):
    us: float
    wake_ups: float


@dataclass
class Run:
    """What each busy node's threads spent on a batch. The lab's own process counts as a node."""

    roles: dict[str, str]
    threads: dict[str, dict[str, Cost]]
    summary: dict[str, Any]

    def cost(self, node: str) -> Cost:
        return Cost(*map(sum, zip(*self.threads[node].values(), strict=True)))

    def nodes(self, role: str) -> list[str]:
        return [node for node in self.threads if self.roles[node] == role]

    def p99_ms(self) -> float:
        """That of the worst second after the warm-up."""
        return max(float(ms) for at, ms in self.summary["p99_by_second_ms"].items() if int(at) >= WARM_UP_S)


def mean(costs: Iterable[Cost]) -> Cost:
    return Cost(*map(fmean, zip(*costs, strict=True)))


def processes(lab: int) -> dict[str, int]:
    found = {"lab": lab}
    for children in Path(f"/proc/{lab}/task").glob("*/children"):
        with suppress(FileNotFoundError, ProcessLookupError):
            for pid in children.read_text().split():
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if words[1:3] == ["lab", "node"]:
                    found[words[3]] = int(pid)
    return found


def spent(pid: int) -> dict[tuple[str, str], Cost]:
    """The totals so far, by each thread's id and name."""
    found = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            status = dict(line.split(":\t", 1) for line in (task / "status").read_text().splitlines())
            ns = int((task / "schedstat").read_text().split()[0])
            found[task.name, status["Name"]] = Cost(ns / 1000, int(status["voluntary_ctxt_switches"]))
    return found


def batches(records: Path, scenario: dict[str, Any], since: float, until: float) -> dict[str, int]:
    """How many batches each source and keeper handled between two Unix times. The key "" has all."""
    found: dict[str, int] = defaultdict(int)
    for stream in scenario["streams"]:
        logs = records.glob(f"nodes/*/published-{stream['name']}.jsonl")
        lines = (json.loads(line) for log in logs for line in log.read_text().splitlines())
        count = sum(it["was"] == "acknowledged" and since <= it["at_us"] / 1e6 < until for it in lines)
        for node in ["", stream["sources"][0], *stream["keepers"]]:
            found[node] += count
    return found


def measure(program: Path, words: Sequence[str], seconds: float, perf: Path | None = None) -> Run:
    """Runs the lab, and accounts for so many seconds in the middle of its load."""
    with tempfile.TemporaryDirectory() as scratch, Path(scratch, "said").open("w+") as said:
        records = Path(scratch, "records")
        command = [str(program), "lab", "run", *words, "--json", "--work-dir=/dev/shm", f"--out={records}"]
        command.append(f"--duration={WARM_UP_S + seconds + 0.5}")
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=said) as lab:
            manifest = None
            while not manifest:
                if lab.poll() is not None:
                    sys.exit(f"the lab did not start: {Path(said.name).read_text()}")
                time.sleep(0.05)
                with suppress(FileNotFoundError, ValueError):
                    manifest = json.loads((records / "run.json").read_text())
            time.sleep(max(0, manifest["zero"] / 1e6 + WARM_UP_S - time.time()))
            pids = processes(lab.pid)
            record = ["perf", "record", "-q", "-e", "cpu-clock", "-F", "4999", "-o", str(perf), "-p"]
            record += [",".join(map(str, pids.values())), "--", "sleep", str(seconds)]
            with subprocess.Popen(record if perf else ["sleep", str(seconds)]) as window:
                since, before = time.time(), {node: spent(pid) for node, pid in pids.items()}
                time.sleep(max(0, since + seconds - time.time()))
                until, after = time.time(), {node: spent(pid) for node, pid in pids.items()}
            printed = lab.communicate()[0]
        if window.returncode or not printed:
            sys.exit(f"the run failed: {Path(said.name).read_text()}")
        scenario = manifest["scenario"]
        handled = batches(records, scenario, since, until)
    if perf:
        print("process ids:", *(f"{node}={pid}" for node, pid in pids.items()))
    roles = {node["name"]: node["role"] for node in scenario["nodes"]} | {"lab": "lab"}
    roles |= {liar["relay"]: "liar" for liar in scenario["liars"]}
    threads: dict[str, dict[str, Cost]] = defaultdict(lambda: defaultdict(lambda: Cost(0, 0)))
    for node, totals in after.items():
        if count := handled[node if roles[node] in ("source", "keeper") else ""]:
            for (thread, name), now in totals.items():
                then, so_far = before[node].get((thread, name), Cost(0, 0)), threads[node][name]
                threads[node][name] = Cost(*(so_far[i] + (now[i] - then[i]) / count for i in range(2)))
    return Run(roles, threads, json.loads(printed))


def is_odd(node: str) -> bool:
    return node[-1] in "13579"


def mixed(lab: Path, even: Path, odd: Path, words: Sequence[str], seconds: float) -> Run:
    chooser = lab.with_name("chooser")
    chooser.write_text(f'#!/bin/sh\ncase $3 in *[13579]) exec "{odd}" "$@" ;; esac\nexec "{even}" "$@"\n')
    chooser.chmod(0o755)
    return measure(lab, [*words, f"--node-program={chooser}"], seconds)


class Comparison(NamedTuple):
    ratio: float
    old: Cost
    new: Cost


def compare_mixed(first: Run, second: Run, only: str) -> dict[str, Comparison]:
    """Odd nodes ran the new build in the first run, and the others in the second."""
    nodes = {role: [it for it in first.nodes(role) if re.fullmatch(only, it)] for role in ROLES}
    # A node's change between the runs is the host's drift, plus or minus the build's effect.
    change = {it: math.log(first.cost(it).us / second.cost(it).us) for it in first.threads}
    sides = {
        role: {odd: fmean(change[it] for it in some if is_odd(it) == odd) for odd in set(map(is_odd, some))}
        for role, some in nodes.items()
    }
    drifts = [fmean(both.values()) for both in sides.values() if len(both) == 2]
    if not drifts:
        sys.exit("some role needs both an odd and an even node")
    found = {}
    for role, some in nodes.items():
        if some:
            effects = ((it - fmean(drifts)) * (1 if odd else -1) for odd, it in sides[role].items())
            old, new = (mean((second, first)[is_odd(it) == b].cost(it) for it in some) for b in (False, True))
            found[role] = Comparison(math.exp(fmean(effects)), old, new)
    return found


def compare_apart(old: Run, new: Run, only: str) -> dict[str, Comparison]:
    found = {}
    for role in (*ROLES, "lab"):
        if some := [it for it in old.nodes(role) if re.fullmatch(only, it)]:
            before, after = mean(map(old.cost, some)), mean(map(new.cost, some))
            found[role] = Comparison(after.us / before.us, before, after)
    return found


def print_account(run: Run, by_thread: bool) -> None:
    for role in (*ROLES, "liar", "lab"):
        if nodes := run.nodes(role):
            cost, each = mean(map(run.cost, nodes)), (f"{run.cost(it).us:.0f}" for it in sorted(nodes)[:12])
            print(f"{role:20}{cost.us:7.0f} us {cost.wake_ups:6.2f} wake-ups   each:", *each)
            for name in sorted({name for node in nodes for name in run.threads[node]} if by_thread else ()):
                cost = mean(run.threads[node][name] for node in nodes)
                if cost.us >= 0.5:
                    print(f"    {name:16}{cost.us:7.0f} us {cost.wake_ups:6.2f}")


def print_comparisons(pairs: Sequence[dict[str, Comparison]]) -> None:
    for role in pairs[0]:
        old, new = mean(pair[role].old for pair in pairs), mean(pair[role].new for pair in pairs)
        ratios = " ".join(f"{pair[role].ratio:.3f}" for pair in pairs)
        print(
            f"{role:9}new/old {ratios} | us {old.us:.0f} -> {new.us:.0f}"
            f" | wake-ups {old.wake_ups:.2f} -> {new.wake_ups:.2f}"
        )


def main() -> None:
    cut = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("mesh")
    parser.add_argument("old", type=Path)
    parser.add_argument("new", type=Path, nargs="?")
    parser.add_argument("--seconds", type=float, default=3, help="how long each run is measured (3)")
    parser.add_argument("--pairs", type=int, default=3, help="how many pairs of runs compare two builds (3)")
    parser.add_argument("--apart", action="store_true", help="give each build a mesh of its own")
    parser.add_argument("--only", default=".*", help="compare only the nodes that match this pattern")
    parser.add_argument("--threads", action="store_true", help="list one build's threads")
    parser.add_argument("--perf", type=Path, help="have `perf` write one build's profile to this file")
    args = parser.parse_args(sys.argv[1:cut])
    known = BENCH / f"cost-{args.mesh}.toml"
    words = [str(known) if known.exists() else args.mesh, *sys.argv[cut + 1 :]]

    runs, pairs = [], []
    if not args.new:
        runs.append(measure(args.old.resolve(), words, args.seconds, args.perf))
        print_account(runs[0], args.threads)
    else:
        with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor() as pool:
            # Processes that run one file share its code in the caches, so each side gets a file of its own.
            old, new, lab = (Path(scratch, name) for name in ("old", "new", "lab"))
            for original, copy in ((args.old, old), (args.new, new), (args.new, lab)):
                shutil.copy(original, copy)
            for _ in range(args.pairs):
                if args.apart:
                    runs += pool.map(lambda it: measure(it, words, args.seconds), (old, new))
                else:
                    runs += (mixed(lab, *it, words, args.seconds) for it in ((old, new), (new, old)))
                pairs.append((compare_apart if args.apart else compare_mixed)(runs[-2], runs[-1], args.only))
        print_comparisons(pairs)
    cores = len(os.sched_getaffinity(0))
    tails = (f"{run.p99_ms():.0f}" for run in runs)
    repaired = max(run.summary["repaired_share"] for run in runs)
    print(f"on {cores} cores, with at most {repaired:.1%} by repair, and a p99 in ms of", *tails)
    if broken := [run.summary["broken"] for run in runs if not run.summary["ok"]]:
        sys.exit(f"a promise broke: {broken[0]}")


if __name__ == "__main__":
    main()
