#!/usr/bin/env python3
"""Plans faults of whole hosts for a lab run on several, or rehearses it with network namespaces as hosts.

A relay's host is lost for good, a writer's host loses power, and a region is cut off. The lab is told of none
of them. The scenario comes from `regions.py --lasting`. With `--calm` there are no faults, and any will do.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

# The parts of the load's length at which each step comes. For 45 s, the cut lasts 10 s and has 20 to heal.
STEPS = (
    (4 / 45, "lose"),
    (8 / 45, "cut power"),
    (11 / 45, "start again"),
    (15 / 45, "cut off"),
    (25 / 45, "join"),
)
# With `--start`, the lab's clocks are slow from this long before the load.
RUN_UP_S = 0.1
# The real time that a rehearsal's hosts get to start their nodes.
WARM_UP_S = 20


@dataclass
class Step:
    real_s: float
    action: str
    host: int


def distances(links: set[tuple[int, int]], start: int, without: set[int]) -> dict[int, int]:
    found, edge = {start: 0}, [start]
    for near in edge:
        for far in sorted({b for a, b in links if a == near} - without - found.keys()):
            found[far] = found[near] + 1
            edge.append(far)
    return found


def victims(scenario: Path, hosts: dict[str, int]) -> tuple[int, int, int]:
    """The hosts to lose, to cut the power of, and to cut off. The first and last are central ones."""
    tables = tomllib.loads(scenario.read_text())
    role = {node["name"]: node["role"] for node in tables["node"]}
    links = [ends for link in tables["link"] for ends in (link["ends"], link["ends"][::-1])]
    trunks = {(hosts[a], hosts[b]) for a, b in links if role[a] == role[b] == "relay"}
    regions = {host for host, _ in trunks}
    writer = hosts[next(stream for stream in tables["stream"] if "publisher_at" in stream)["sources"][0]]
    # Their records are needed, or they keep the time.
    spared = {0, *(hosts[liar["relay"]] for liar in tables["liar"])}
    spared |= {hosts[stream.get("publisher_at", stream["sources"][0])] for stream in tables["stream"]}
    spared |= {host for name, host in hosts.items() if role[name] == "monitor"}
    if writer in spared:
        sys.exit(f"the writer's host, {writer}, must be spared; give `publisher_at` to another stream")

    def leaves_a_way(*gone: int) -> bool:
        rest = regions - set(gone)
        return distances(trunks, min(rest), set(gone)).keys() == rest

    def harm_then_remoteness(host: int) -> tuple[int, int, int]:
        uplinks = sum(role[a] == "source" and hosts[b] == host for a, b in links)
        members = sum(role[name] in ("source", "keeper") and at == host for name, at in hosts.items())
        return uplinks, members, sum(distances(trunks, host, set()).values())

    others = sorted(regions - spared - {writer}, key=lambda host: (harm_then_remoteness(host), host))
    for lost in (host for host in others if leaves_a_way(host) and leaves_a_way(host, writer)):
        for cut in (host for host in others if host != lost and leaves_a_way(lost, host)):
            return lost, writer, cut
    sys.exit("no two hosts can go without splitting the mesh; add regions")


def plan(args: argparse.Namespace) -> list[Step]:
    place = [args.rankcast, "lab", "--json", "place", args.scenario, "--hosts", str(args.hosts)]
    nodes = json.loads(subprocess.check_output(place))
    lost, writer, cut = victims(args.scenario, {name: int(host) for host in nodes for name in nodes[host]})
    duration = tomllib.loads(args.scenario.read_text())["duration"]

    def real(seconds: float) -> float:
        return (seconds + RUN_UP_S) * args.dilate - RUN_UP_S if args.dilate else seconds

    hosts = (lost, writer, writer, cut, cut)
    return [
        Step(real(part * duration), action, host) for (part, action), host in zip(STEPS, hosts, strict=True)
    ]


def ip(command: str, under: list[str] | None = None) -> None:
    subprocess.run([*(under or []), "ip", *command.split()], check=True)


def make_host(host: int) -> list[str]:
    """Makes a network namespace on the bridge, and returns the prefix that runs a command in it."""
    hold = ["unshare", "--net", "sh", "-c", "echo; exec sleep inf"]
    holder = subprocess.Popen(hold, stdout=subprocess.PIPE)
    assert holder.stdout and holder.stdout.readline()
    under = ["nsenter", "--net", f"--target={holder.pid}"]
    ip(f"link add host{host} up master switch type veth peer name card netns {holder.pid}")
    for command in (f"address add 10.9.0.{host + 1}/24 dev card", "link set card up", "link set lo up"):
        ip(command, under)
    return under


def rehearse(args: argparse.Namespace, steps: list[Step]) -> int:
    ip("link add switch up type bridge")
    prefixes = [make_host(host) for host in range(args.hosts)]
    start, out = round(time.time()) + WARM_UP_S, args.rehearse
    out.mkdir(parents=True)
    run = [
        args.rankcast,
        "lab",
        "run",
        args.scenario,
        "--drain",
        str(args.drain),
        "--work-dir",
        out / "disks",
    ]
    run += ["--hosts", ",".join(f"10.9.0.{host + 1}" for host in range(args.hosts))]
    run += ["--start", str(start)] * bool(steps) + ["--dilate", str(args.dilate)] * bool(args.dilate)

    def launch(host: int) -> subprocess.Popen[bytes]:
        with (out / f"{host}.log").open("a") as log:
            own = ["--host", str(host), "--out", out / "records" / str(host)]
            return subprocess.Popen([*prefixes[host], *run, *own], stdout=log, stderr=log)

    labs = {host: launch(host) for host in range(args.hosts)}
    for step in steps:
        time.sleep(max(0, start + step.real_s - time.time()))
        if step.action in ("lose", "cut off", "join"):
            ip(f"link set host{step.host} {'master switch' if step.action == 'join' else 'nomaster'}")
        if step.action in ("lose", "cut power"):
            # Its nodes end with it. The page cache stays, so only a real power cut tests syncing.
            labs[step.host].kill()
            labs.pop(step.host).wait()
        if step.action == "lose":
            shutil.rmtree(out / "records" / str(step.host))
        if step.action == "start again":
            labs[step.host] = launch(step.host)
    if failed := [host for host, lab in labs.items() if lab.wait()]:
        sys.exit(f"the lab failed on hosts {failed}; their logs are in {out}")
    shutil.rmtree(out / "disks")
    return subprocess.run([args.rankcast, "lab", "check", out / "records"], check=False).returncode


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--hosts", type=int, required=True, help="how many there are")
    parser.add_argument("--dilate", type=float, help="the run's factor")
    parser.add_argument("--drain", type=int, default=8, help="as for `lab run`")
    parser.add_argument("--calm", action="store_true", help="make no faults")
    parser.add_argument("--rehearse", type=Path, metavar="DIR", help="run it here, in this new folder")
    parser.add_argument("--rankcast", default="rankcast", help="the program")
    args = parser.parse_args()
    # As the first process of its own namespace, it takes all the others with it when it ends.
    if args.rehearse and os.getpid() != 1:
        unshare = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv])
    steps = [] if args.calm else plan(args)
    for step in steps:
        print(f"{step.real_s:.1f} real seconds after --start: {step.action}, host {step.host}", flush=True)
    return rehearse(args, steps) if args.rehearse else 0


if __name__ == "__main__":
    sys.exit(main())
