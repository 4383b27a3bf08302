#!/usr/bin/env python3
"""Prints where a batch's time went in a traced run on one host. See journal/where-the-time-goes.md.

    rankcast lab run scenarios/bench/whole-grid.toml --dilate auto --work-dir /dev/shm --trace --out run
    scripts/where_the_time_goes.py run

It follows each traced delivery back to its source, by the input that let each node pass the batch on.
"""

import argparse
import json
import statistics
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

Line = dict[str, Any]

# The least µs that the parts of a 48,000 B batch's work take on one core, as a Zen 5 does them: a hash of
# the batch, and a seal or an opening of its 40 datagrams. The flags take the rest from `rankcast bench codec`
HASH_US, SEAL_US = 10.6, 8.0
# A batch's n = 40 packets on the wire, with their headers.
CODED_BYTES = 40 * 1626


def lines(path: Path) -> Iterator[Line]:
    if path.exists():
        with path.open() as file:
            yield from (json.loads(line) for line in file if line.endswith("\n"))


def rank(values: Sequence[float], share: float) -> float:
    """The value at that share of those, which are sorted."""
    return values[min(len(values) - 1, int(share * len(values)))]


def table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print("\n| " + " | ".join(head) + " |\n" + "|---" * len(head) + "|")
    for row in rows:
        print(
            "| " + " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row) + " |"
        )


class Step(NamedTuple):
    """A node was given an input, and had then passed a batch on. Times are in ms from the load's start."""

    node: str
    began: float
    done: float
    cause: str
    parent: str | None


class Way(NamedTuple):
    """How a flight got to a node's output."""

    hops: int
    # The time inside relays' lanes.
    mixing: float
    # The hop that took longest, as its ms, its two ends, and what ended it.
    longest: tuple[float, str, str, str]


@dataclass(slots=True)
class Delivery:
    receiver: str
    step: Step
    handed: float
    # None unless a feed had brought some of it.
    way: Way | None


@dataclass(slots=True)
class Batch:
    due: float
    closed: float
    committed: float
    deliveries: list[Delivery]


class Run:
    def __init__(self, folder: Path) -> None:
        self.folder, manifest = folder, next(lines(folder / "run.json"))
        self.zero, self.scenario = manifest["zero"], manifest["scenario"]
        self.nodes: dict[str, Line] = {node["name"]: node for node in self.scenario["nodes"]}
        self.usage = {name: list(lines(folder / "nodes" / name / "usage.jsonl")) for name in self.nodes}
        # By stream, first number and addressee: each time that a flight was sent.
        self.sent: dict[tuple[str, int, str], list[Step]] = defaultdict(list)
        # By stream: each flight's first number, when it was closed, and when it was committed.
        self.flights: dict[str, list[tuple[int, float, float]]] = defaultdict(list)
        # By those, the sender and its input's time: when the first and last frames were sealed, and had left.
        self.left: dict[tuple[str, int, str, str, float], tuple[float, float, float]] = {}
        # By the roles of a hop's ends: the parts of each hop that a feed has completed.
        self.hops: dict[tuple[str, str], list[tuple[float, ...]]] = defaultdict(list)
        self.way = cache(self.find_way)
        for name, node in self.nodes.items():
            if node["role"] in ("source", "relay"):
                self.read_sender(name)

    def ms(self, micros: int) -> float:
        return float(micros - self.zero) / 1000

    def marks(self, node: str) -> Iterator[tuple[Line, Step]]:
        for mark in lines(self.folder / "nodes" / node / "trace.jsonl"):
            yield (
                mark,
                Step(
                    node, self.ms(mark["began_us"]), self.ms(mark["at_us"]), mark["cause"], mark.get("from")
                ),
            )

    def read_sender(self, node: str) -> None:
        closed: list[float] = []
        for mark, step in self.marks(node):
            flights = self.flights[mark["stream"]]
            if mark["step"] == "closed":
                closed.append(step.done)
                continue
            if mark["step"] == "left":
                times = self.ms(mark["first_us"]), self.ms(mark["last_us"]), step.done
                self.left[mark["stream"], mark["first"], mark["to"], node, step.began] = times
                continue
            for child in mark["to"]:
                self.sent[mark["stream"], mark["first"], child].append(step)
            if len(flights) < len(closed) and (not flights or mark["first"] > flights[-1][0]):
                flights.append((mark["first"], closed[len(flights)], step.began))

    def find_way(self, stream: str, first: int, step: Step) -> Way | None:
        """The way to the input of this step."""
        sent = [it for it in self.sent.get((stream, first, step.node), []) if it.done <= step.began]
        fed = [it for it in sent if it.node == step.parent and step.cause == "frames"]
        if not sent:
            return None
        # Where the feed's own frames did not complete it, the wait counts from when the first feed left.
        before = max(fed, key=lambda it: it.done) if fed else min(sent, key=lambda it: it.done)
        # Frames from one that has sent a relay nothing are a child's call for a dormant feed.
        others = "a child's call" if self.nodes[step.node]["role"] == "relay" else "another link's frames"
        ended = others if step.cause == "frames" else f"a {step.cause}"
        hop = (step.began - before.began, before.node, step.node, "the feed" if fed else ended)
        left = self.left.get((stream, first, step.node, before.node, before.began))
        if fed and left and left[0] <= step.began:
            times = before.done, *left, step.began, step.done
            roles = self.nodes[before.node]["role"], self.nodes[step.node]["role"]
            self.hops[roles].append(tuple(later - earlier for earlier, later in pairwise(times)))
        if self.nodes[before.node]["role"] == "source":
            return Way(1, 0.0, hop)
        way = self.way(stream, first, before)
        return way and Way(way.hops + 1, way.mixing + before.done - before.began, max(way.longest, hop))

    def batches(self, since: float, until: float) -> dict[tuple[str, int], Batch]:
        due: dict[tuple[str, int], float] = {}
        for stream in self.scenario["streams"]:
            log = list(
                lines(self.folder / "nodes" / stream["sources"][0] / f"published-{stream['name']}.jsonl")
            )
            offered = {line["request"]: self.ms(line["at_us"]) for line in log if line["was"] == "offered"}
            due |= {
                (stream["name"], it["seq"]): offered[it["request"]]
                for it in log
                if it["was"] == "acknowledged"
            }
        handed = {
            (it["receiver"], it["stream"], it["seq"]): self.ms(it["at_us"])
            for it in lines(self.folder / "handed.jsonl")
        }
        batches: dict[tuple[str, int], Batch] = {}
        for receiver in (name for name, node in self.nodes.items() if node["role"] == "receiver"):
            for mark, step in self.marks(receiver):
                stream, seq = key = mark["stream"], mark.get("seq", 0)
                at = handed.pop((receiver, stream, seq), None)
                if at is None or not since <= due.get(key, -1) < until:
                    continue
                flights = self.flights[stream]
                first, closed, committed = flights[bisect_right(flights, seq, key=lambda it: it[0]) - 1]
                batch = batches.setdefault(key, Batch(due[key], closed, committed, []))
                batch.deliveries.append(Delivery(receiver, step, at, self.find_way(stream, first, step)))
        return batches

    def threads(self, node: str) -> list[Line]:
        return [thread for run in self.usage[node] for thread in run.get("spent", {}).get("threads", [])]

    def span_us(self, node: str) -> int:
        """How much of the load its figures cover. That is less for a node that was killed."""
        return max(1, sum(int(run["spent"]["span_us"]) for run in self.usage[node]))

    def cores(self, node: str, column: str = "working_us") -> float:
        return float(sum(thread[column] for thread in self.threads(node)) / self.span_us(node))

    def busiest_thread(self, node: str) -> float:
        """The share of the time in which it was on a core, or waited for one."""
        busy = (
            thread["working_us"] + thread["queued_us"]
            for thread in self.threads(node)
            if thread["name"] != "audit"
        )
        return float(max(busy, default=0) / self.span_us(node))


def limit(run: Run, args: argparse.Namespace) -> list[float]:
    """The least ms for a lone batch, from each source to each of its receivers, over the quickest path."""

    def wire(node: str) -> float:
        return CODED_BYTES * 8 / 1000 / float(run.nodes[node]["resources"].get("nic_mbit", "inf"))

    delays: dict[str, dict[str, float]] = defaultdict(dict)
    for link in run.scenario["links"]:
        a, b = link["ends"]
        delays[a][b] = delays[b][a] = link["conditions"]["delay_ms"]
    least = []
    for stream in run.scenario["streams"]:
        source = stream["sources"][0]
        trips = sorted(2 * delays[source][keeper] for keeper in stream["keepers"])
        reached = {source: trips[len(trips) // 2] + wire(source) + (HASH_US + args.encode_us) / 1000}
        frontier = [source]
        while frontier:
            node = frontier.pop(0)
            for far, delay in delays[node].items():
                is_relay = run.nodes[far]["role"] == "relay"
                work = 2 * SEAL_US + (args.recode_us if is_relay else args.decode_us + HASH_US)
                at = reached[node] + delay + max(wire(node), wire(far)) + work / 1000
                if at < reached.get(far, float("inf")):
                    reached[far] = at
                    frontier += [far] * is_relay
        least += [at for node, at in reached.items() if run.nodes[node]["role"] == "receiver"]
    return sorted(least)


def print_phases(batches: Sequence[Batch], least: Sequence[float]) -> None:
    """For each batch, when half, 90% and all of its receivers had got so far: the median, and the p99."""

    def row(name: str, times: Iterable[Iterable[float]]) -> list[str]:
        each = [sorted(of_batch) for of_batch in times]
        columns = [sorted(rank(it, share) for it in each if it) for share in (0.5, 0.9, 1)]
        return [name, *(f"{rank(column, 0.5):.1f} / {rank(column, 0.99):.1f}" for column in columns)]

    head = ["half of the receivers", "90%", "the last"]
    table(
        ["ms from when it was due until (typical batch / slowest 1%)", *head],
        [
            row("its flight was closed (gathering)", ([it.closed - it.due] for it in batches)),
            row("it was committed", ([it.committed - it.due] for it in batches)),
            row(
                "its last packets had crossed the mesh",
                ([d.step.began - it.due for d in it.deliveries] for it in batches),
            ),
            row("it was decoded", ([d.step.done - it.due for d in it.deliveries] for it in batches)),
            row("**the application had it**", ([d.handed - it.due for d in it.deliveries] for it in batches)),
            ["**the limit**", *(f"{rank(least, share):.1f}" for share in (0.5, 0.9, 1))],
        ],
    )
    table(
        ["ms in each phase alone (typical batch / slowest 1%)", *head],
        [
            row("gathering", ([it.closed - it.due] for it in batches)),
            row("commit", ([it.committed - it.closed] for it in batches)),
            row("mesh", ([d.step.began - it.committed for d in it.deliveries] for it in batches)),
            row("decode", ([d.step.done - d.step.began for d in it.deliveries] for it in batches)),
            row("delivery", ([d.handed - d.step.done for d in it.deliveries] for it in batches)),
        ],
    )
    by_hops: dict[int, list[tuple[float, float]]] = defaultdict(list)
    for batch in batches:
        for delivery in batch.deliveries:
            hops, mixing = delivery.way[:2] if delivery.way else (0, 0.0)
            by_hops[hops].append((delivery.step.began - batch.committed, mixing))
    total = sum(map(len, by_hops.values()))
    rows = []
    for hops, pairs in sorted(by_hops.items(), key=lambda it: it[0] or 99):
        mesh = sorted(pair[0] for pair in pairs)
        each = (
            [f"{rank(mesh, 0.5) / hops:.2f}", f"{statistics.median(it[1] for it in pairs):.1f}"]
            if hops
            else ["", ""]
        )
        rows.append(
            [
                hops or "not traced",
                f"{len(pairs) / total:.1%}",
                *(rank(mesh, it) for it in (0.5, 0.9, 0.99, 1)),
                *each,
            ]
        )
    table(
        [
            "hops",
            "of deliveries",
            "mesh ms: half",
            "90%",
            "99%",
            "the last",
            "ms a hop",
            "ms in relays' lanes",
        ],
        rows,
    )


def print_hops(run: Run) -> None:
    """The shaper has frames wait out a short link's delay before they are sealed, so that comes first."""

    def waits(role: str, key: str) -> str:
        spent = (it.get("spent") for name, runs in run.usage.items() if role_of[name] == role for it in runs)
        return f"{statistics.median([it[key] for it in spent if it] or [0]) / 1000:.2f}"

    role_of = {name: node["role"] for name, node in run.nodes.items()}
    rows = []
    for (parent, child), hops in sorted(
        run.hops.items(), key=lambda it: (it[0][0] != "source", it[0][1] != "relay")
    ):
        parts = (sorted(part) for part in zip(*hops, strict=True))
        cells = (f"{statistics.fmean(part):.2f} / {rank(part, 0.99):.1f}" for part in parts)
        rows.append(
            [f"{parent} to {child}", *cells, waits(child, "card_wait_us"), waits(child, "socket_wait_us")]
        )
    head = ["the link, and the wait to be sealed", "sealing and sending", "the parent's card"]
    head += [
        "until the child's last input",
        "that input",
        "a byte's wait for the child's card",
        "and in its socket",
    ]
    table(["ms of a hop (mean / slowest 1%)", *head], rows)


def print_machines(run: Run) -> None:
    rows = []
    for role in ("source", "keeper", "relay", "receiver", "monitor"):
        nodes = sorted((name for name, node in run.nodes.items() if node["role"] == role), key=run.cores)
        if not any(map(run.threads, nodes)):
            continue
        for label, node in ((role, nodes[len(nodes) // 2]), ("the busiest", nodes[-1])):
            cores = run.nodes[node]["resources"].get("cores", 1)
            working, sending, disk, queued = (
                run.cores(node, f"{it}_us") for it in ("working", "sending", "disk", "queued")
            )
            shares = (working - sending, sending, disk, max(0, cores - working - disk))
            moved = [
                sum(it["spent"][way] for it in run.usage[node]) for way in ("received_bytes", "sent_bytes")
            ]
            rows.append([
                label, f"{working:.2f} of {cores}", *(f"{share / cores:.0%}" for share in shares),
                f"{run.busiest_thread(node):.0%}", f"{queued:.2f}",
                " / ".join(f"{it * 8e-3 / run.span_us(node):.1f}" for it in moved),
                max(it["max_rss_bytes"] for it in run.usage[node]) // 1_000_000,
            ])  # fmt: skip
    head = [
        "the median",
        "cores",
        "computing",
        "sending",
        "on disk",
        "waiting for input",
        "its busiest thread",
    ]
    table([*head, "threads queued for a core", "Gbit/s in / out", "MB"], rows)
    print(f"\nAll nodes together used {sum(map(run.cores, run.nodes)):,.0f} cores.")


def print_last(run: Run, batches: Sequence[Batch]) -> None:
    """Compares the slowest 1% of deliveries with the rest."""
    every = sorted(
        ((d.handed - it.due, it, d) for it in batches for d in it.deliveries), key=lambda it: it[0]
    )
    groups = {
        "the quickest 90%": every[: len(every) * 9 // 10],
        "the slowest 1%": every[len(every) * 99 // 100 :],
    }
    rows = []
    for name, group in groups.items():
        ways = [d.way for _, _, d in group if d.way]
        parts = [
            (
                ms,
                b.closed - b.due,
                b.committed - b.closed,
                d.step.began - b.committed,
                d.handed - d.step.began,
            )
            for ms, b, d in group
        ]
        causes = Counter(d.step.cause for _, _, d in group).most_common()
        rows.append([
            name, *map(statistics.fmean, zip(*parts, strict=True)),
            statistics.fmean([way.hops for way in ways] or [0.0]),
            statistics.fmean([way.longest[0] for way in ways] or [0.0]),
            ", ".join(f"{cause} {count / len(group):.1%}" for cause, count in causes),
        ])  # fmt: skip
    head = [
        "mean ms of",
        "all",
        "gathering",
        "commit",
        "mesh",
        "decode and delivery",
        "hops",
        "the longest hop",
    ]
    table([*head, "what completed it"], rows)

    slowest = groups["the slowest 1%"]
    ways = [d.way for _, _, d in slowest if d.way]
    rows = []
    kinds = {way: (run.nodes[way.longest[2]]["role"], way.longest[3]) for way in ways}
    for (role, ended), count in Counter(kinds[way] for way in ways).most_common():
        hops = [way.longest for way in ways if kinds[way] == (role, ended)]
        ends = [Counter(str(hop[end]) for hop in hops).most_common(3) for end in (1, 2)]
        busy = [", ".join(f"{node} ({run.busiest_thread(node):.0%})" for node, _ in it) for it in ends]
        ms = statistics.fmean(hop[0] for hop in hops)
        rows.append([f"into a {role}, ended by {ended}", f"{count / len(slowest):.0%}", ms, *busy])
    table(["the slowest 1%'s longest hop", "of them", "ms", "most from (busiest thread)", "most into"], rows)
    receivers = Counter(d.receiver for _, _, d in slowest)
    worst = (
        f"{name} ({count / len(slowest):.0%}, {run.cores(name):.2f} cores)"
        for name, count in receivers.most_common(4)
    )
    print(f"\nThe slowest 1% fell on {len(receivers)} receivers, and most on {', '.join(worst)}.")

    slices: dict[int, list[float]] = defaultdict(list)
    width = (max(it.due for it in batches) // 50 + 1) * 5
    for ms, batch, _ in every:
        slices[int(batch.due // width)].append(ms)
    ordered = sorted(slices.items())
    table(
        ["due from, ms", *(f"{at * width:.0f}" for at, _ in ordered)],
        (
            [name, *(rank(it, share) for _, it in ordered)]
            for name, share in (("p50", 0.5), ("p99", 0.99), ("the last", 1))
        ),
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("records", type=Path, help="the folder that `lab run --trace --out` left")
    parser.add_argument(
        "--since", type=float, default=0, help="leave out batches that were due before this second"
    )
    parser.add_argument("--until", type=float, default=float("inf"), help="and from this second on")
    for name, default in (("encode", 10), ("recode", 25), ("decode", 30)):
        parser.add_argument(f"--{name}-us", type=float, default=default, help="from `rankcast bench codec`")
    args = parser.parse_args()

    run = Run(args.records)
    batches = list(run.batches(args.since * 1000, args.until * 1000).values())
    if not batches:
        parser.error(f"{args.records} holds no traced delivery; run the lab with --trace")
    dilated = [*lines(args.records / "dilation.jsonl")][-1:]
    time = [f"dilated {it['factor']:.0f} times, with a charge of {it['charge']}" for it in dilated] or [
        "real"
    ]
    count = sum(len(batch.deliveries) for batch in batches)
    print(f"Time is {time[0]}. The sample is {count:,} deliveries of {len(batches):,} batches.")
    print_phases(batches, limit(run, args))
    print_hops(run)
    if dilated:
        print_machines(run)
    print_last(run, batches)


if __name__ == "__main__":
    main()
