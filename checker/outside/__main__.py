"""Checks rankcast's promises from outside. The exit status is 1 if one broke."""

import argparse
import contextlib
import dataclasses
import json
import logging
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from . import judge, wires
from .conditions import Conditions
from .host import Host
from .mesh import ADDRESS, Mesh
from .run import Run

WARM_UP = 5


def _judge(folders: list[Path]) -> bool:
    summary = judge.summary(Run.load(folders))
    print(json.dumps(summary), flush=True)
    return bool(summary["ok"])


def _conditions(args: argparse.Namespace) -> Conditions:
    return Conditions(**{each.name: getattr(args, each.name) for each in dataclasses.fields(Conditions)})


def _mesh(args: argparse.Namespace, seed: int, hosts: list[str]) -> Mesh:
    conditions = _conditions(args)
    return Mesh(seed, args.duration, args.rate, hosts, args.offered, conditions, args.turns, args.commands)


@contextlib.contextmanager
def _busy(count: int) -> Iterator[None]:
    """They compete with the nodes. Linux can share processors out by session, so each has its own."""
    command = ["setpriv", "--pdeathsig", "KILL", "sh", "-c", "while :; do :; done"]
    processes = [subprocess.Popen(command, start_new_session=True) for _ in range(count)]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def _run(args: argparse.Namespace) -> bool:
    """Runs the seeds side by side, each in a network namespace of its own."""
    out = args.out or Path(tempfile.mkdtemp(prefix="rankcast-records-"))
    with tempfile.TemporaryDirectory(prefix="rankcast-") as scratch, _busy(args.busy):
        hosts = []
        for seed in args.seeds:
            folder = Path(scratch, str(seed))
            _mesh(args, seed, [ADDRESS]).deploy(args.binary, folder / "deployment")
            command = [
                sys.executable,
                "-m",
                "outside",
                "--binary",
                args.binary,
                "host",
                folder / "deployment",
            ]
            command += ["--work", folder / "work", "--out", out / str(seed)]
            command += ["--node-cores", args.node_cores] if args.node_cores else []
            command += ["--link-cores", ",".join(map(str, args.link_cores))]
            isolated = ["unshare", "--map-root-user", "--net", "--pid", "--kill-child"]
            hosts.append(subprocess.Popen(isolated + command))
        if any([host.wait() for host in hosts]):
            sys.exit(f"a run could not finish; its records are in {out}")
    held = all([_judge([out / str(seed)]) for seed in args.seeds])
    if not held:
        print(f"the records are in {out}", file=sys.stderr)
    elif not args.out:
        shutil.rmtree(out)
    return held


def _host(args: argparse.Namespace) -> bool:
    if Mesh.load(args.deployment).isolated:
        wires.own_address(ADDRESS)
    logging.getLogger("rankcast").setLevel(logging.ERROR)  # Clients warn of every retry.
    host = Host(
        args.binary, args.deployment, args.index, args.work, args.out, args.node_cores, args.link_cores
    )
    host.run(args.start or time.time() + WARM_UP)
    return True


def _deploy(args: argparse.Namespace) -> bool:
    _mesh(args, args.seed, args.hosts).deploy(args.binary, args.deployment)
    return True


def _path(text: str) -> Path:
    return Path(text).absolute()


def _cores(text: str) -> list[int]:
    return [int(core) for core in text.split(",") if core]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m outside", description=__doc__)
    parser.add_argument("--binary", type=_path, required=True, help="a build of rankcast that has the lab")
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", help="set up, run and judge on this machine")
    run.add_argument("--seeds", type=int, nargs="+", default=[1])
    run.add_argument("--out", type=_path, help="a new folder, to keep the records even if all holds")
    run.add_argument("--busy", type=int, default=0, help="how many busy processes to run beside the nodes")
    run.set_defaults(act=_run)
    deploy = commands.add_parser("deploy", help="write a deployment, to copy to several hosts")
    deploy.add_argument("deployment", type=_path)
    deploy.add_argument("--hosts", nargs="+", required=True, help="their IPv4 addresses")
    deploy.add_argument("--seed", type=int, default=1)
    deploy.set_defaults(act=_deploy)
    for command, title in [
        (run, "what every link does to packets, which needs /dev/net/tun"),
        (deploy, "what the network between the hosts does to packets"),
    ]:
        links = command.add_argument_group(title)
        for each in dataclasses.fields(Conditions):
            links.add_argument("--" + each.name.replace("_", "-"), type=float, default=0, **each.metadata)
        command.add_argument("--duration", type=float, default=90, help="seconds of load and faults")
        command.add_argument("--rate", type=int, default=100, help="the busier stream's declared rate")
        command.add_argument("--offered", type=float, default=1, help="scales the load, but not the topology")
        # On, it checks flights that take turns among narrow links. Off by default, as most meshes have room.
        # Turn it on after a change to planning. See journal/outside-checks.md.
        command.add_argument("--turns", action="store_true", help="a mesh so full that it needs a rota")
        # On, it checks receipts, addresses, replies and automatic failover. Off by default, as the rules on
        # room, states and deadlines need readers that get every batch. Turn it on after a change to any of
        # those four. journal/outside-checks.md has runs with it.
        command.add_argument("--commands", action="store_true", help="address batches, and wait for answers")
    host = commands.add_parser("host", help="run one host's share; repeat it after a power cut")
    host.add_argument("deployment", type=_path)
    host.add_argument("--index", type=int, default=0, help="its place in --hosts")
    host.add_argument("--start", type=float, help="when the load begins, in Unix seconds")
    host.add_argument("--work", type=_path, required=True, help="for the nodes' disks")
    host.add_argument("--out", type=_path, required=True, help="for records, which must outlast power cuts")
    host.set_defaults(act=_host)
    for command in run, host:
        command.add_argument("--node-cores", help="confines the nodes, but not their clients, as taskset -c")
        command.add_argument(
            "--link-cores", type=_cores, default=[], help="cores of its own for the link emulator, as 8,9,10"
        )
    check = commands.add_parser("judge", help="judge the records of one run, a folder for each host")
    check.add_argument("folders", type=_path, nargs="+")
    check.set_defaults(act=lambda args: _judge(args.folders))
    args = parser.parse_args()
    sys.exit(0 if args.act(args) else 1)


if __name__ == "__main__":
    main()
