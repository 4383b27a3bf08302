#!/usr/bin/env python3
"""Finds the charge for processor time in dilated runs on this host. See journal/dilated-time.md.

It runs three small meshes in real time and dilated, and in both their nodes share the script's cores. The
charge is the least at which no mesh's dilated p50 or p99 is below the real one. Each mesh needs about three
cores. Use a release build:

    taskset -c 0-3 scripts/calibrate.py target/release/rankcast runs.jsonl

Other work on the host only ever adds to a latency, so the best run of each kind counts. Runs are added to the
file, with what the host was doing. On a busy host, run it again with `--dilated 0` when that is quieter.
"""

import argparse
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

MESHES = sorted((Path(__file__).resolve().parent.parent / "scenarios" / "bench").glob("calibration-*.toml"))

Run = dict[str, Any]


def ticks() -> tuple[int, int]:
    """The time that the hypervisor has kept from this machine's cores, and all of their time."""
    columns = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return columns[7], sum(columns)


def run(binary: str, mesh: Path, seed: int, charge: float | None, factor: str) -> Run:
    command = [binary, "lab", "run", str(mesh), "--json", "--work-dir=/dev/shm", f"--seed={seed}"]
    command += [] if charge is None else [f"--dilate={factor}", f"--charge={charge}", "--shared-cores"]
    before, done = ticks(), subprocess.run(command, capture_output=True, text=True, check=False)
    stolen, total = (now - then for now, then in zip(ticks(), before, strict=True))
    summary = json.loads(done.stdout or "{}")
    if not summary.get("ok"):
        sys.exit(f"{mesh.name} failed: {summary.get('broken')} {done.stderr}")
    return {
        "mesh": mesh.stem,
        "charge": charge,
        "void": summary["void"],
        "p50": summary["latency_ms"]["p50"],
        "p99": summary["latency_ms"]["p99"],
        "cpu_us": round(sum(summary["cpu_us_per_batch"].values())),
        "host_busy": round(summary["hosts"][0]["cpu_share"], 2),
        "stolen": round(stolen / total, 2),
        "load": round(os.getloadavg()[0]),
    }


def best(runs: list[Run], mesh: Path, charge: float | None) -> Run | None:
    """Each figure's least, over the valid runs of one kind."""
    alike = [it for it in runs if (it["mesh"], it["charge"], it["void"]) == (mesh.stem, charge, False)]
    least = {key: min(it[key] for it in alike) for key in ("p50", "p99", "cpu_us") if alike}
    return least | {"runs": len(alike)} if alike else None


def report(runs: list[Run]) -> None:
    charges = sorted({it["charge"] for it in runs} - {None})
    print("| p50 / p99 ms, µs a batch (runs) | " + " | ".join(mesh.stem for mesh in MESHES) + " |")
    print("|---" * (len(MESHES) + 1) + "|")
    for charge in [None, *charges]:
        cells = (best(runs, mesh, charge) for mesh in MESHES)
        row = ("{p50:.1f} / {p99:.1f}, {cpu_us} ({runs})".format(**it) if it else "none" for it in cells)
        print(f"| {'real time' if charge is None else f'dilated, at {charge}'} | {' | '.join(row)} |")

    def is_enough(mesh: Path, charge: float) -> bool:
        real, dilated = best(runs, mesh, None), best(runs, mesh, charge)
        return bool(real and dilated and all(dilated[key] >= real[key] for key in ("p50", "p99")))

    enough = [charge for charge in charges if all(is_enough(mesh, charge) for mesh in MESHES)]
    if not enough:
        sys.exit("No charge here is known to be enough. Try higher ones, or real runs on a quieter host.")
    print(f"\nGive `lab run` --charge {enough[0]}.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("file", type=Path, help="where runs are kept, a line each")
    parser.add_argument("--real", type=int, default=5, help="how many more runs of each mesh in real time")
    parser.add_argument("--dilated", type=int, default=2, help="the same in dilated time, at each charge")
    parser.add_argument("--charges", type=float, nargs="+", default=[0.5, 0.6, 0.7, 0.8, 1.0])
    parser.add_argument("--factor", default="auto")
    args = parser.parse_args()

    with args.file.open("a", buffering=1) as file, ThreadPoolExecutor(64) as pool:
        for seed in range(1, args.real + 1):
            for mesh in MESHES:
                print(json.dumps(run(args.binary, mesh, seed, None, args.factor)), file=file)
        for seed in range(1, args.dilated + 1):
            # These go side by side, so that they share caches as the nodes of a large mesh do.
            kinds = [(mesh, charge) for mesh in MESHES for charge in args.charges]
            for job in [pool.submit(run, args.binary, mesh, seed, it, args.factor) for mesh, it in kinds]:
                print(json.dumps(job.result()), file=file)
    report([json.loads(line) for line in args.file.read_text().splitlines()])


if __name__ == "__main__":
    main()
