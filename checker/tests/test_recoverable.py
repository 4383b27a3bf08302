"""The rule of what is recoverable, on the cases that the lab's checker is tested on too."""

import math
import tomllib
from pathlib import Path
from typing import Any, TypeAlias

import pytest

from outside import recovery
from outside.history import Batch, History, Link, Reader, State
from outside.mesh import Stream, T

Case: TypeAlias = dict[str, Any]

CASES = tomllib.loads(Path(__file__).with_name("recoverable.toml").read_text())["case"]
STREAM = Stream("src", 10, 3)
BATCHES = [Batch((seq - 0.5) / 10, "src", seq, 48_000, (seq - 0.5) / 10) for seq in range(1, 1001)]


def life(case: Case) -> float:
    return float(max(case.get("retention", 45), case.get("keep", 0)))


def reader(case: Case, name: str, receiver: str, loses: bool) -> Reader:
    outages = [
        each for each in case.get("outage", []) if each["node"] == receiver or "sub" not in each["node"]
    ]
    runs = case.get("lost", {}).get(receiver, []) if loses else []
    lost = {seq for first, last, *step in runs for seq in range(first, last + 1, *step)}
    got: dict[Batch, float] = {}
    told: dict[Batch, float] = {}
    time = 0.0
    for batch in BATCHES:
        time = max(time, batch.acked + life(case) * (batch.seq in lost) + 0.01)
        for late in case.get("late", {}).get(receiver, []):
            if late["first"] <= batch.seq <= late["last"]:
                time = max(time, late["from"] + (batch.seq - late["first"]) / late["rate"])
        for outage in outages:
            time = outage["until"] if outage["from"] <= time < outage["until"] else time
        (told if batch.seq in lost else got)[batch] = time
    told = {} if case.get("untold") else told
    stall = case["stall"] if name != receiver else None
    pauses = [(min(at for at in got.values() if at >= stall["from"]), stall["until"])] if stall else []
    return Reader(name, receiver, got, told, pauses, [each["from"] for each in outages if each.get("kill")])


def history(case: Case) -> History:
    links = {
        frozenset(link["ends"]): Link(
            link.get("capacity_mbit", math.inf) * 1e6 / 8, link.get("loss", 0), link.get("delay_ms", 1) / 500
        )
        for link in case["link"]
    }
    nodes = frozenset().union(*links)
    receivers = sorted(node for node in nodes if node.startswith("sub"))
    # The one source of these cases is the first of the two that a stream has here.
    renamed = {
        frozenset(STREAM.sources[0] if end == "src" else end for end in ends): links[ends] for ends in links
    }
    states = []
    for second in range(-60, 200):
        down = {each["node"] for each in case.get("outage", []) if each["from"] <= second < each["until"]}
        up = frozenset().union(*renamed) - down
        near = {node: {end for ends in renamed if node in ends for end in ends & up} - {node} for node in up}
        errors = dict.fromkeys(case.get("liars", []), T)
        cores = case.get("starved", {}) if 0 <= second < case.get("starved_until", math.inf) else {}
        states.append(State(second, second, up, near, errors, cores))
    readers = [reader(case, name, name, "stall" not in case) for name in receivers]
    readers += [reader(case, "sub.slow", "sub", True)] if "stall" in case else []
    relays = nodes - {"src", *receivers}
    retention, lives = case.get("retention", 45), {STREAM.name: life(case)}
    return History(0, retention, lives, [STREAM], relays, renamed, states, BATCHES, readers)


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["name"])
def test_a_shared_case_gets_its_verdict(case: Case) -> None:
    assert len([*recovery.unexcused(history(case))]) == case["missing"]
