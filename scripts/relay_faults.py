#!/usr/bin/env python3
"""Runs each kind of a relay's fault under three uneven streams, and prints a line for each.

The mesh is a ladder: a chain of relays with a liar at its top, linked at every hop to an idle chain.
"""

import argparse
import json
import subprocess
import tempfile

LIAR = '{ relay = "a1", rank = 4 }'
# What a link needs for each byte of a stream.
OVERHEAD = 1.9


def faults(rungs: int) -> dict[str, dict[str, str]]:
    """What each run adds to the scenario, or replaces in it."""
    runs: dict[str, dict[str, str]] = {"none": {}}
    kinds = {
        "kill": '"kill"',
        "freeze": '"pause", for = 2',
        "cut": '"partition", for = 2',
        "slow": '"starve", cpu_share = 0.1',
        "key": '"rotate-key"',
    }
    for end, relay in ("first", "a1"), ("last", f"a{rungs}"):
        for name, kind in kinds.items():
            runs[f"{name}-{end}"] = {"fault": f'[{{ kind = {kind}, nodes = "{relay}", at = 2 }}]'}
        for name, kind in ("drop", '"drop", share = 0.3'), ("delay", '"delay", delay = 0.1'):
            withholder = "a2" if relay == "a1" else relay
            runs[f"{name}-{end}"] = {
                "liar": f'[{LIAR}, {{ relay = "{withholder}", kind = {kind}, from = 2 }}]'
            }
    runs["topology"] = {"fault": '[{ kind = "apply-topology", nodes = "s1", at = 2 }]'}
    runs["quarantine"] = {"quarantine": "true", "liar": '[{ relay = "a1", rank = 4, from = 2 }]'}
    runs["quarantine-capped"] = runs["quarantine"]
    relays = [f"{chain}{rung}" for rung in range(1, rungs + 1) for chain in "ab"]
    runs["restarts"] = {
        "duration": str(len(relays) + 2),
        "fault": f'[{{ kind = "restart", nodes = {json.dumps(relays)}, at = 2, stagger = 1 }}]',
    }
    return runs


def ladder(rungs: int, rate: float, capped: bool) -> dict[str, str]:
    """The scenario with no fault. If `capped`, each of a receiver's two uplinks carries 80% of the load."""
    streams = [
        f"rate = {0.6 * rate}",
        f'rate = {0.3 * rate}, arrivals = "poisson"',
        f'rate = {0.1 * rate}, arrivals = "poisson", sizes = [{{ min = 50, max = 48000, weight = 1 }}]',
    ]
    cap = f", capacity_mbit = {max(20, 0.8 * rate * 48_000 * 8 * OVERHEAD / 1e6)}" if capped else ""
    nodes = [("monitor", "monitor")]
    links = [("monitor", "a1", "1"), ("monitor", f"b{rungs}", "1")]
    for at in 1, 2, 3:
        nodes += [(f"s{at}", "source"), (f"r{at}", "receiver")]
        links += [(f"s{at}", "a1", "1"), (f"s{at}", "b1", "1.5")]
        links += [(f"a{rungs}", f"r{at}", "1" + cap), (f"b{rungs}", f"r{at}", "1.5" + cap)]
    for rung in range(1, rungs + 1):
        nodes += [(f"{chain}{rung}", "relay") for chain in "ab"]
        links += [(f"a{rung}", f"b{rung}", "1")]
        links += [(f"{chain}{rung - 1}", f"{chain}{rung}", "1") for chain in "ab" if rung > 1]
    tables = {
        "stream": [f'name = "s{at}", sources = ["s{at}"], {it}' for at, it in enumerate(streams, 1)],
        "node": [f'name = "{name}", role = "{role}"' for name, role in nodes],
        "link": [f'ends = ["{one}", "{other}"], delay_ms = {rest}' for one, other, rest in links],
    }
    return {
        "duration": "4",
        "quarantine": "false",
        "links": "{ loss = 0.01 }",
        "keeper_links": "{ delay_ms = 0 }",
        "liar": f"[{LIAR}]",
    } | {key: "[" + ", ".join(f"{{ {row} }}" for row in rows) + "]" for key, rows in tables.items()}


def run(command: list[str], scenario: dict[str, str]) -> str:
    """Runs the lab, and sums up what it found."""
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.writelines(f"{key} = {value}\n" for key, value in scenario.items())
        file.flush()
        done = subprocess.run([*command, file.name, "--json"], capture_output=True, text=True, check=False)
    if not done.stdout:
        return done.stderr.strip()
    summary = json.loads(done.stdout)
    counters = summary["counters"]
    sent = (counters["packet_bytes_sent"] + counters["evidence_bytes_sent"]) / summary["acknowledged"]
    return (
        f"slowest {summary['latency_ms']['max']:4.0f} ms, "
        f"acknowledged {summary['acknowledge_ms']['max']:3.0f}, "
        f"{summary['wire_bytes_per_delivered_byte']:.2f} bytes a byte, "
        f"all links {sent / 1e3:.0f} KB a batch, "
        f"{counters.get('dormant_calls', 0)} calls, {summary['repaired']} repaired, "
        f"{' '.join(summary['broken']) or 'held'}, "
        f"p99 by second {' '.join(f'{ms:.0f}' for ms in summary['p99_by_second_ms'].values())}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rankcast", help="the program")
    parser.add_argument("only", nargs="*", help="the runs to make, by default all")
    parser.add_argument("--hops", type=int, default=12, help="from a source to a receiver, at least 4")
    parser.add_argument("--rate", type=float, default=3600, help="batches a second, in all")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--sim", action="store_true", help="use the simulator")
    options = parser.parse_intermixed_args()
    mode = ["sim"] if options.sim else ["run", "--keeper-dir", "/dev/shm"]
    command = [options.rankcast, "lab", *mode, "--seed", options.seed]
    runs = faults(options.hops - 1)
    for name in options.only or runs:
        scenario = ladder(options.hops - 1, options.rate, name.endswith("capped")) | runs[name]
        print(f"{name:17}", run(command, scenario), flush=True)


if __name__ == "__main__":
    main()
