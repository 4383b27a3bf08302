#!/usr/bin/env python3
"""Fails if any role does more work for a batch than its budget allows. `.ci/costs` builds the programs.

The simulator runs scenarios/bench/budget-*.toml under valgrind, which shows every program the same processor.
So those counts repeat on any x86-64 host with AVX2, however busy it is. The simulator has no clients and no
helper threads, so a short run on real processes counts the wake-ups of whole nodes.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from costs import BENCH, ROLES, mean, measure

BUDGETS = Path(__file__).resolve().parent.parent / ".ci" / "budgets.toml"
HEAD = "# Each role's work for a batch. `.ci/costs --write` rewrites this file. See docs/testing.md.\n"
REAL_LOAD = ["--sources=1", "--relays=2", "--receivers=4", "--rate=30"]
# Coding, hashing and cryptography are counted apart, as they would hide growth in all the rest. They include
# every function in C or assembly, whose names have no path.
KERNELS = re.compile(r"rankcast_(field|codec|evidence::leaves)|blake3|dalek|sha2|crc32|^[^:]*$")
# Of the things that the simulator counts, these get a budget, and the second kind one for their bytes too.
COUNTED = ("allocations", "copied_bytes", "cleared_bytes", "wake_ups", "rounds", "inputs", "disk_operations")
WEIGHED = ("messages", "sends")

Figures = dict[str, dict[str, float]]


def slack(table: str, name: str, budget: float) -> float:
    """A harmless change deals the losses and delays anew. See journal/budgets.md for what that moves."""
    if table.startswith("real."):
        # A busy host merges many of the wake-ups for the log's small messages.
        return (0.5 if table.endswith(("source", "keeper")) else 0.25) * budget
    if name.endswith("_bytes"):
        return 0.04 * budget + 200
    return 0.04 * budget if name.endswith(("allocations", "instructions")) else 0.08 * budget + 0.05


def read_profile(file: Path, program: Path) -> tuple[Counter[int], int]:
    """How often a thread ran each of the program's own instructions, and how many of all were in kernels."""
    runs: Counter[int] = Counter()
    in_kernels, is_own, is_kernel, is_call = 0, False, False, False
    with file.open() as lines:
        for line in lines:
            if line.startswith("ob="):
                is_own = line[3:-1] == str(program)
            elif line.startswith("fn="):
                is_kernel = bool(KERNELS.search(line))
            elif line.startswith("0x") and is_own and not is_call:
                address, count = line.split()
                runs[int(address, 16)] += int(count)
                in_kernels += int(count) * is_kernel
            # The line after this one has the cost of the whole call, which is also counted where it arose.
            is_call = line.startswith("calls=")
    return runs, in_kernels


def simulated(meter: Path, load: str, seed: int) -> Figures:
    with tempfile.TemporaryDirectory() as scratch:
        options = "--separate-threads=yes --dump-instr=yes --dump-line=no --compress-pos=no"
        command = ["valgrind", "-q", "--tool=callgrind", *options.split(), "--compress-strings=no"]
        command += ["--toggle-collect=rankcast_meter::metered", f"--callgrind-out-file={scratch}/thread"]
        command += [str(meter), str(BENCH / f"budget-{load}.toml"), f"--seed={seed}"]
        roles = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
        profiles = [read_profile(file, meter) for file in sorted(Path(scratch).glob("thread-*"))]
    batches, flights = (roles[0]["totals"][name][0] for name in ("published", "flights"))
    found = {}
    for role, (runs, in_kernels) in zip(roles, (it for it in profiles if it[0]), strict=True):
        totals = {name: role["totals"].get(name, [0, 0]) for name in (*COUNTED, *WEIGHED)}
        counts = {name: count for name, (count, _) in totals.items()}
        counts |= {f"{name[:-1]}_bytes": totals[name][1] for name in WEIGHED}
        counts |= {"kernel_instructions": in_kernels, "other_instructions": runs.total() - in_kernels}
        figures = {name: count / batches / role["nodes"] for name, count in counts.items()}
        # A node wakes with cold caches, so it pays for all the code that most flights run.
        usual = [address for address, count in runs.items() if count >= flights * role["nodes"] / 2]
        figures["code_cache_lines"] = len({address >> 6 for address in usual})
        figures["code_pages"] = len({address >> 12 for address in usual})
        found[f"{load}.{role['role']}"] = figures
    return found


def real(rankcast: Path) -> Figures:
    run = measure(rankcast, REAL_LOAD, seconds=4)
    return {f"real.{role}": {"wake_ups": mean(map(run.cost, run.nodes(role))).wake_ups} for role in ROLES}


def show(figure: float) -> str:
    return f"{round(figure):_}" if figure >= 100 else f"{figure:.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("meter", type=Path, help="a release build of rankcast-meter")
    parser.add_argument("rankcast", type=Path, nargs="?", help="without it, no real processes run")
    parser.add_argument("--budgets", type=Path, default=BUDGETS, help="another file than CI's")
    parser.add_argument("--write", action="store_true", help="make today's figures the budgets")
    parser.add_argument("--seed", type=int, default=1, help="another shows how far chance moves the figures")
    args = parser.parse_args()

    found = real(args.rankcast.resolve()) if args.rankcast else {}
    with ThreadPoolExecutor() as pool:
        for more in pool.map(lambda it: simulated(args.meter.resolve(), it, args.seed), ("full", "lone")):
            found |= more
    if args.write:
        tables = (
            f"\n[{table}]\n" + "".join(f"{name} = {show(it)}\n" for name, it in figures.items())
            for table, figures in found.items()
        )
        args.budgets.write_text(HEAD + "".join(tables))
        return
    budgets, over = tomllib.loads(args.budgets.read_text()), 0
    for table, figures in found.items():
        load, role = table.split(".")
        for name, figure in figures.items():
            budget = budgets[load][role][name]
            if abs(figure - budget) > slack(table, name, budget):
                verdict = "OVER " if figure > budget else "under"
                print(f"{verdict} {table}.{name}: {show(figure)}, with a budget of {show(budget)}")
                over += figure > budget
    print(f"{over} of {sum(map(len, found.values()))} figures are over budget")
    if over:
        sys.exit("If the extra work is needed, run `.ci/costs --write`, and say why in the commit.")


if __name__ == "__main__":
    main()
