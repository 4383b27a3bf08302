"""Trunks that are narrower than the topology says."""

import json
import re
import subprocess
import time

from grid import RANKCAST, eventually, sh

# 3 Mbit/s, which a trunk of 5 carries as repairs, and not as a live feed.
RATE, SIZE = 47, 8000
BEYOND = ["relay-2", "receiver-1", "receiver-2", "monitor"]


def test_an_idle_receiver_costs_its_neighbour_nothing_behind_a_narrow_trunk_with_a_deep_queue(grid):
    far = grid.far_machine()
    grid.init("--relays", "2", "--address", "10.9.0.1", rate=50)
    grid.edit("batch_bytes = 48000", f"batch_bytes = {SIZE}")
    for table in (grid / "topology.toml").read_text().split("\n\n"):
        if any(f'name = "{name}"' in table for name in BEYOND):
            grid.edit(table, table.replace("10.9.0.1", "10.9.0.2"))
        elif re.search(r'"((source|standby|keeper)-.--relay-2|(receiver-.|monitor)--relay-1)"', table):
            grid.edit(table, "")
    grid.sign()
    sh("ip link set near gso_max_segs 1", "tc qdisc add dev near root tbf rate 5mbit burst 3000 latency 2s")
    for name in BEYOND:
        grid.launch(name, under=far)
    grid.start()
    grid.publish("first")

    seen = grid / "seen.jsonl"
    with seen.open("w") as out:
        words = ["subscribe", "receiver-2", "--from", "oldest", "--stale", "--format", "json"]
        grid.process([RANKCAST, *words], stdout=out)

    def events(kind):
        return [
            event for event in map(json.loads, seen.read_text().split("\n")[:-1]) if event["event"] == kind
        ]

    eventually("the first batch", lambda: events("batch"))
    words = ["publish", "source-1", "--format", "lines", "--quiet", "--timeout", "50s"]
    pipe = grid.process([RANKCAST, *words], stdin=subprocess.PIPE).stdin

    def offer(seconds):
        began = time.monotonic()
        for count in range(RATE * seconds):
            time.sleep(max(0, began + count / RATE - time.monotonic()))
            pipe.write(b"x" * (SIZE - 1) + b"\n")

    offer(8)
    # Each end sends to an Ethernet address that nobody has, so the cut gives no errors.
    sh("ip neighbour replace 10.9.0.2 lladdr 02:00:00:00:00:01 dev near")
    sh("ip neighbour replace 10.9.0.1 lladdr 02:00:00:00:00:01 dev far", under=far)
    offer(10)
    sh("ip neighbour del 10.9.0.2 dev near")
    sh("ip neighbour del 10.9.0.1 dev far", under=far)
    seconds = 18
    while seconds < 90 and not events("gap"):
        offer(6)
        seconds += 6
    eventually("the last batch, or a loss", lambda: events("gap") or len(events("batch")) > seconds * RATE)
    lost = sum(gap["next"] - gap["first"] for gap in events("gap"))
    assert not lost, f"{lost} batches expired"
