"""Times one substation's commands over two narrow lines, by rankcast or by a NATS leaf node.

See docs/alternatives.md. It needs root. The control center and the substation each get a network namespace,
and a process passes packets between them at the lines' rate, delay and loss.
"""

import argparse
import asyncio
import contextlib
import ctypes
import fcntl
import heapq
import json
import multiprocessing
import os
import random
import re
import select
import shutil
import struct
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, MutableSequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import nats
from nats.aio.msg import Msg
from nats.js.api import RePublish

import rankcast

RELAYS, CENTER, STATION = ["10.9.0.1", "10.9.0.2"], "10.9.0.3", "10.9.0.9"
CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001
QUEUE_S, COMMAND_BYTES, WARM_UP_S = 0.5, 100, 10

Send = Callable[[str, bytes], object]
Take = Callable[[bytes], None]


def enter_host(addresses: list[str], tuned: bool) -> int:
    """Moves this thread into a new network namespace, and returns its way out."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot make a network namespace")
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"wan", IFF_TUN_NO_PI))
    commands = ["link set lo up", "link set wan up", *(f"addr add {it}/32 dev wan" for it in addresses)]
    commands.append("route add 10.9.0.0/24 dev wan" + " rto_min 5ms quickack 1" * tuned)
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    return tun


def emulate(tuns: list[int], sent: MutableSequence[int], args: argparse.Namespace) -> None:
    """`sent` counts the IP bytes of both lines: toward the substation, and from it."""
    due: list[tuple[float, int, bytes]] = []
    free_at: dict[tuple[int, int], float] = {}
    while True:
        wait = max(due[0][0] - time.monotonic(), 0) if due else None
        for tun in select.select(tuns, [], [], wait)[0]:
            packet, now, way = os.read(tun, 2048), time.monotonic(), tuns.index(tun)
            # The relay's address tells the lines apart.
            line = (way, packet[19 if way else 15])
            if packet[0] >> 4 == 4 and free_at.get(line, now) < now + QUEUE_S:
                sent[way] += len(packet)
                free_at[line] = max(free_at.get(line, now), now) + 8 * len(packet) / (1000 * args.kbit)
                if random.random() >= args.loss:
                    heapq.heappush(due, (free_at[line] + args.delay_ms / 1000, tuns[1 - way], packet))
        while due and due[0][0] <= time.monotonic():
            os.write(*heapq.heappop(due)[1:])


class Site:
    """Starts programs at the center or at the substation, and ends them."""

    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        self.folder, self.stack, self.station = folder, stack, ThreadPoolExecutor(1)

    def start(self, *command: str) -> None:
        with (self.folder / "servers.log").open("a") as log:
            server = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)
        self.stack.callback(server.wait)
        self.stack.callback(server.terminate)


@contextlib.contextmanager
def by_rankcast(site: Site, take: Take, args: argparse.Namespace) -> Iterator[Send]:
    roles = {"cc": "source", "k1": "keeper", "k2": "keeper", "k3": "keeper", "r1": "relay", "r2": "relay"}
    roles |= {"wide": "receiver", "narrow": "receiver"}
    hosts = {"r1": RELAYS[0], "r2": RELAYS[1], "narrow": STATION}
    nodes, links = ["name,role,address,addressed_only"], ["from,to,capacity_mbit,delay_ms,loss"]
    for port, (name, role) in enumerate(roles.items(), 7400):
        is_addressed = name == "narrow" and args.system == "rankcast"
        nodes.append(f"{name},{role},{hosts.get(name, CENTER)}:{port},{'yes' * is_addressed}")
    for relay in ["r1", "r2"]:
        links += [f"{end},{relay},1000,0.1,0.0001" for end in ["cc", "wide"]]
        links.append(f"narrow,{relay},{args.kbit / 1000},{args.delay_ms},{args.loss}")
    for name, rows in [("nodes.csv", nodes), ("links.csv", links)]:
        (site.folder / name).write_text("\n".join(rows))

    def run(command: str) -> None:
        subprocess.run(["rankcast", *command.split()], cwd=site.folder, check=True, capture_output=True)

    run("init grid --nodes nodes.csv --links links.csv")
    grid = site.folder / "grid"
    declared = f"\nrate = {args.rate + args.others}\nbatch_bytes = {args.others_bytes}"
    draft = (grid / "topology.toml").read_text()
    (grid / "topology.toml").write_text(re.sub(r"\nrate = .*\nbatch_bytes = .*", declared, draft))
    run("topology sign grid")
    for name in roles:
        shutil.copy(grid / "topology.signed", grid / name)
        if name == "narrow":
            site.station.submit(site.start, "rankcast", "node", f"grid/{name}").result()
        else:
            site.start("rankcast", "node", f"grid/{name}")

    def subscribe() -> None:
        stream = rankcast.Oldest("main")
        with contextlib.suppress(rankcast.Error), rankcast.Subscriber([grid / "narrow"], [stream]) as events:
            for event in events:
                if isinstance(event, rankcast.Batch):
                    take(event.payload)

    time.sleep(2)
    threading.Thread(target=subscribe, daemon=True).start()
    with rankcast.Publisher("compare", [grid / "cc"]) as publisher:
        yield lambda to, message: publisher.send(message, to=to)


@contextlib.contextmanager
def by_nats(site: Site, take: Take, _: argparse.Namespace) -> Iterator[Send]:
    """Three replicas store each message, and then republish it to the leaf node that has a subscriber."""
    routes = [f"nats://{CENTER}:{6300 + place}" for place in range(3)]
    for place, host in enumerate([*RELAYS, CENTER]):
        config = {
            "server_name": f"hub-{place}",
            "listen": f"{CENTER}:{4300 + place}",
            "jetstream": {"store_dir": f"hub-{place}"},
            "cluster": {"name": "hub", "listen": f"{CENTER}:{6300 + place}", "routes": routes},
            "leafnodes": {"listen": f"{host}:7422", "no_advertise": True},
        }
        (site.folder / f"hub-{place}.conf").write_text(json.dumps(config))
        site.start("nats-server", "-c", f"hub-{place}.conf")
    remote = {"urls": [f"nats://{relay}:7422" for relay in RELAYS]}
    (site.folder / "leaf.conf").write_text(json.dumps({"port": 4222, "leafnodes": {"remotes": [remote]}}))
    site.station.submit(site.start, "nats-server", "-c", "leaf.conf").result()
    time.sleep(5)

    async def subscribe() -> None:
        async def receive(message: Msg) -> None:
            take(message.data)

        client = await nats.connect(f"nats://{STATION}:4222", allow_reconnect=False)
        await client.subscribe("stored.narrow", cb=receive)
        while not client.is_closed:
            await asyncio.sleep(0.5)

    async def connect() -> Any:
        stream = (await nats.connect(f"nats://{CENTER}:4300", allow_reconnect=False)).jetstream()
        republish = RePublish(src="to.>", dest="stored.>")
        await stream.add_stream(name="main", subjects=["to.>"], num_replicas=3, republish=republish)
        return stream

    site.station.submit(asyncio.run, subscribe())
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    stream = asyncio.run_coroutine_threadsafe(connect(), loop).result()
    yield lambda to, message: asyncio.run_coroutine_threadsafe(stream.publish(f"to.{to}", message), loop)


def measure(
    send: Send, came: dict[bytes, float], sent: MutableSequence[int], args: argparse.Namespace
) -> Any:
    """Offers only others' messages for a while, and then the substation's own among them."""
    kbit, commands = {}, {}
    for phase, seconds, rate in [("warm", WARM_UP_S, 0), ("others", 20, 0), ("all", args.seconds, args.rate)]:
        began, before = time.monotonic(), list(sent)
        others = [(nth / args.others, "wide") for nth in range(args.others * seconds)]
        own = [((nth + random.random()) / rate, "narrow") for nth in range(rate * seconds)]
        for at, to in sorted(others + own):
            message = os.urandom(COMMAND_BYTES if to == "narrow" else args.others_bytes)
            time.sleep(max(began + at - time.monotonic(), 0))
            if to == "narrow":
                commands[message] = time.monotonic()
            send(to, message)
        time.sleep(max(began + seconds - time.monotonic(), 0))
        kbit[phase] = [round((now - then) / 125 / seconds, 1) for now, then in zip(sent, before, strict=True)]
    time.sleep(5)
    delays = sorted(round(1000 * (came[it] - at), 1) for it, at in commands.items() if it in came)
    ranks = {"median": 0.5, "p99": 0.99, "slowest": 1}
    return {
        "commands": len(commands),
        "all_came_in_order": list(came) == list(commands),
        "ms": {name: delays[round(rank * (len(delays) - 1))] for name, rank in ranks.items() if delays},
        "kbit_down_and_up": {"others": kbit["others"], "all": kbit["all"]},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=["rankcast", "rankcast-everything", "nats", "nats-tuned"])
    defaults = {"kbit": 2000, "delay-ms": 5.0, "loss": 0.01, "rate": 10, "seconds": 100}
    for name, default in (defaults | {"others": 20, "others-bytes": 48_000}).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    args, came = parser.parse_args(), dict[bytes, float]()

    def take(message: bytes) -> None:
        came[message] = time.monotonic()

    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        site, tuned = Site(Path(folder), stack), args.system == "nats-tuned"
        tuns = [
            enter_host([*RELAYS, CENTER], tuned),
            site.station.submit(enter_host, [STATION], tuned).result(),
        ]
        sent: Any = multiprocessing.RawArray("q", 2)
        lines = multiprocessing.get_context("fork").Process(target=emulate, args=(tuns, sent, args))
        lines.start()
        stack.callback(lines.terminate)
        with (by_nats if args.system.startswith("nats") else by_rankcast)(site, take, args) as send:
            print(json.dumps(vars(args) | measure(send, came, sent, args)), flush=True)


if __name__ == "__main__":
    main()
