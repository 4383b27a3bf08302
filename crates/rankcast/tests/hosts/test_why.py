"""`rankcast why` on a grid in which each substation suffers from a fault of its own."""

import json
import signal
import subprocess
import threading
import time
from contextlib import suppress

from grid import RANKCAST, eventually, within
from lines import Lines

# Each has a line to two relays. Only the last is behind the trunk.
STATIONS = ["sound", "hung", "crawling", "slow", "narrow", "lossy", "starved", "beyond"]
ROLES = {"cc": "source", "monitor": "monitor"} | dict.fromkeys(["k1", "k2", "k3"], "keeper")
ROLES |= dict.fromkeys(["r1", "r2", "r3"], "relay") | dict.fromkeys(STATIONS, "receiver")
ADDRESS = {name: f"10.9.0.{host}" for host, name in enumerate(ROLES, 1)}
TRUNKS = [(a, b, 1000) for a in ("cc", "monitor", "r3") for b in ("r1", "r2")]
UPLINKS = [(name, relay, 2) for name in STATIONS[:-1] for relay in ("r1", "r2")] + [("beyond", "r3", 2)]

CAUSES = {
    "sound": set(),
    "hung": {("breakers", "slow")},
    "crawling": {("breakers", "slow")},
    "slow": {("slow--r1", "slow"), ("slow--r2", "slow")},
    "narrow": {("narrow--r1", "narrow"), ("narrow--r2", "narrow")},
    "lossy": {("lossy--r1", "lossy")},
    "starved": {("starved", "stalled")},
    "beyond": {("r3--r1", "slow")},
}


def repeat(grid, step):
    """Calls `step` again and again, until the test ends."""
    ended = threading.Event()

    def loop():
        with suppress(BrokenPipeError):
            while not ended.is_set():
                step()

    thread = threading.Thread(target=loop)
    thread.start()
    grid.stack.callback(thread.join)
    grid.stack.callback(ended.set)


def start(grid):
    lines = Lines("10.9.0.0/24", grid.stack)
    nodes = [f"{name},{role},{ADDRESS[name]}:7400" for name, role in ROLES.items()]
    links = [f"{a},{b},{mbit},1,0.001" for a, b, mbit in TRUNKS + UPLINKS]
    (grid / "../nodes.csv").write_text("\n".join(["name,role,address", *nodes]))
    (grid / "../links.csv").write_text("\n".join(["from,to,capacity_mbit,delay_ms,loss", *links]))
    grid.init("--nodes", "../nodes.csv", "--links", "../links.csv", rate=20)
    grid.edit("batch_bytes = 48000", "batch_bytes = 200")
    grid.sign()
    grid.start()
    for name, seconds in ("sound", 0), ("hung", 999), ("crawling", 5):
        act = f"test ! -e broken || sleep {seconds}"
        grid.process([RANKCAST, "subscribe", name, "--consumer", "breakers", "--exec", act])
    pipe = grid.process(
        [RANKCAST, "publish", "cc", "--format", "lines", "--quiet"], stdin=subprocess.PIPE
    ).stdin
    repeat(grid, lambda: (pipe.write(b"open breaker 7\n"), time.sleep(0.2)))
    return lines


def why(grid, station):
    return json.loads(grid.ok("why", "monitor", station, "--json"))


def causes(grid, station):
    return {(cause["name"], cause["kind"]) for cause in why(grid, station)["causes"]}


def test_each_fault_is_named_and_nothing_that_is_sound(grid):
    lines = start(grid)
    eventually("a sound grid", lambda: grid.ok("why", "monitor", "beyond").endswith("beyond is on time.\n"))

    (grid / "broken").touch()
    for relay in "r1", "r2":
        lines.set(ADDRESS["slow"], ADDRESS[relay], delay_ms=400)
        lines.set(ADDRESS["narrow"], ADDRESS[relay], kbit=96)
    lines.set(ADDRESS["lossy"], ADDRESS["r1"], loss=0.15)
    lines.set(ADDRESS["r3"], ADDRESS["r1"], delay_ms=151)

    def starve():
        for sent, seconds in (signal.SIGSTOP, 0.17), (signal.SIGCONT, 0.01):
            grid.nodes["starved"].send_signal(sent)
            time.sleep(seconds)

    repeat(grid, starve)
    within(60, lambda: all(causes(grid, name) == expected for name, expected in CAUSES.items()))
    assert {name: causes(grid, name) for name in STATIONS} == CAUSES

    status = grid.status()
    faulty = {name for expected in CAUSES.values() for name, _ in expected}
    assert {bad["link"] for bad in status["bad_links"]} <= faulty, status["bad_links"]
    assert [node["name"] for node in status["nodes"] if "stalled" in node] == ["starved"]
    rates = [bad["capacity_mbit"] for bad in status["bad_links"] if bad["kind"] == "narrow"]
    assert all(0.07 < mbit < 0.13 for mbit in rates), rates
    assert why(grid, "hung")["streams"][0]["consumers"][0]["age_ms"] > 2000
    assert why(grid, "sound")["streams"][0]["consumers"][0]["name"] == "breakers"
    assert "\nslow is late because link slow--r" in grid.ok("why", "monitor", "slow")
