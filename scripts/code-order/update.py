#!/usr/bin/env python3
"""Rewrites crates/rankcast/code-order.ld from the functions that nodes are seen to run.

The kernel loads and maps code in blocks, so a node needs less memory if what it runs lies together.
A node that wakes for a flight must also look up each page that it runs, so that code lies closest.
Run this before a release, on x86-64. A list that is out of date costs memory and time.
"""

import bisect
import collections
import os
import re
import shutil
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
RANKCAST = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "release/rankcast"
# Large collections run code that small ones never reach.
MESH = "lab run --sources 6 --relays 30 --receivers 90 --loss 0.02 --duration 12"
# Breakpoints are slow, so the mesh that gets them back in each round is small.
FLIGHTS = "lab run --sources 2 --relays 4 --receivers 6 --loss 0.01 --duration 10 --rate 30"
ROUND_US = 100_000
# A function is hot if a node runs it in so many rounds, which are half of those with traffic.
HOT_ROUNDS = 50
# A whole module goes in one line if no more than this share of its bytes does not belong.
SLACK = 0.15


class Section(NamedTuple):
    start: int
    size: int
    file: str
    name: str


Ran = dict[str, collections.Counter[Section]]


def build(scratch: Path) -> list[Section]:
    """Links rankcast, and returns its sections of code, by address."""
    flags = [f"-Clink-arg=-Wl,-Map={scratch}/map", "-Clink-arg=-Wl,--no-demangle"]
    command = ["cargo", "rustc", "--release", "-p", "rankcast", "--bin", "rankcast", "--"]
    subprocess.run(command + flags, cwd=ROOT, check=True)
    rows = re.findall(
        r"^ *(\w+) +\w+ +(\w+) +\d+ +(\S+):\((\.text.*)\)$", (scratch / "map").read_text(), re.M
    )
    sections = [
        Section(int(at, 16), int(size, 16), file_pattern(file), name) for at, size, file, name in rows
    ]
    return [section for section in sections if section.size]


def file_pattern(path: str) -> str:
    """Generic code has the same name in every crate that uses it, so the file tells the copies apart."""
    if crate := re.search(r"\.(\w+)\.\w+-cgu", path):
        return f"*.{crate[1]}.*-cgu*"
    return "*" + re.sub(r"^[0-9a-f]{16}", "", re.split(r"[/(]", path.rstrip(")"))[-1])


class Tracer:
    def __init__(self, scratch: Path, sections: list[Section]) -> None:
        self.scratch, self.sections = scratch, sections
        self.env = os.environ | {"TRACE": str(scratch), "LD_PRELOAD": str(scratch / "trace.so")}
        subprocess.run(
            ["cc", "-O", "-shared", "-fPIC", HERE / "trace.c", "-o", scratch / "trace.so"], check=True
        )
        symbols = subprocess.check_output(["readelf", "-sW", RANKCAST], text=True)
        functions = set(re.findall(r": (\w+) +(?!0 )\w+ FUNC", symbols))
        (scratch / "functions").write_text("\n".join(sorted(functions)))

    def trace(self, run: Callable[[], object]) -> Ran:
        """For each node that `run` starts, the sections that it ran, and in how many rounds."""
        ran, starts = self.scratch / "ran", [section.start for section in self.sections]
        ran.mkdir()
        run()
        nodes = {}
        for file in ran.iterdir():
            rounds = collections.Counter(struct.iter_unpack("I", file.read_bytes()))
            sections = nodes[file.name] = collections.Counter[Section]()
            for (at,), count in rounds.items():
                section = self.sections[bisect.bisect(starts, at) - 1]
                sections[section] = max(sections[section], count)
        shutil.rmtree(ran)
        return nodes

    def plain_nodes(self) -> None:
        subprocess.run([RANKCAST, "init", self.scratch / "mesh"], check=True, stdout=subprocess.DEVNULL)
        folders = [config.parent for config in self.scratch.glob("mesh/*/node.toml")]
        nodes = [subprocess.Popen([RANKCAST, "node", folder], env=self.env) for folder in folders]
        time.sleep(12)
        for node in nodes:
            node.terminate()
            node.wait()

    def lab(self, flags: str) -> Callable[[], object]:
        return lambda: subprocess.run([RANKCAST, *MESH.split(), *flags.split()], env=self.env, check=True)

    def flights(self) -> None:
        env = self.env | {"TRACE_ROUND_US": str(ROUND_US)}
        subprocess.run([RANKCAST, *FLIGHTS.split()], env=env, check=True)


def groups(tracer: Tracer) -> Iterator[tuple[str, set[Section]]]:
    """Sets of sections with their titles, those that most nodes need first."""

    def of(nodes: Ran, role: str = "", rounds: int = 1) -> set[Section]:
        chosen = (ran for name, ran in nodes.items() if name.startswith(role))
        return {section for ran in chosen for section, count in ran.items() if count >= rounds}

    flights = tracer.trace(tracer.flights)
    yield "Each flight at a receiver", of(flights, "receiver", HOT_ROUNDS)
    yield "Each flight at a relay", of(flights, "relay", HOT_ROUNDS)
    yield "Their upkeep", of(flights, "re", HOT_ROUNDS // 5)
    yield "Each flight at a source or a keeper", of(flights, "source", HOT_ROUNDS)

    plain, idle = tracer.trace(tracer.plain_nodes), tracer.trace(tracer.lab("--rate 0"))
    shaken, busy = (tracer.trace(tracer.lab(flags)) for flags in ["--rate 0 --chaos", "--rate 5 --liars 1"])
    yield "An idle relay", of(plain, "relay")
    yield "An idle relay in the lab", of(idle, "relay")
    yield "An idle receiver, and its subscriber", of(plain, "receiver") | of(idle, "receiver")
    yield "Links that come and go", of(shaken, "re")
    yield "Other idle nodes", of(plain) | of(idle) | of(shaken)
    yield "Traffic", of(busy)


def prefixes(name: str) -> Iterator[str]:
    """Ever longer patterns for a section: each step of its path, but not its hash, which builds change."""
    name = re.sub(r"(17h[0-9a-f]{16}E|\.llvm\.|(?<=_R)\w*?Cs).*", "", name)
    at = name.find("_ZN") + 3
    while at > 2 and (length := re.match(r"\d+", name[at:])):
        at += length.end() + int(length[0])
        yield name[:at]
    yield name


def cover(wanted: set[Section], unplaced: set[Section], is_hot: bool) -> list[tuple[str, list[str]]]:
    """Few patterns that take the wanted sections and little else, by file. What they take is placed."""
    under = collections.defaultdict(set)
    for section in unplaced:
        for prefix in prefixes(section.name):
            under[section.file, prefix].add(section)
    pure, mixed = collections.defaultdict[str, list[str]](list), collections.defaultdict[str, list[str]](list)
    for section in sorted(wanted, key=lambda section: (section.file, section.name)):
        if section not in unplaced:
            continue
        for prefix in prefixes(section.name):
            taken = under[section.file, prefix]
            if sum(other.size for other in taken - wanted) <= SLACK * sum(other.size for other in taken):
                pure[section.file].append(prefix + "*")
                break
        else:
            # Copies of generic code differ only in their hashes, which a new compiler or dependency changes.
            # The hot ones are named in full, and a pattern that outlasts the hashes follows the group.
            if is_hot:
                pure[section.file] += sorted({it.name.split(".llvm.")[0] + "*" for it in taken & wanted})
            mixed[section.file].append(prefix + "*")
        unplaced -= taken
    return [*pure.items(), *mixed.items()]


def main() -> None:
    lines = ["/* Written by scripts/code-order/update.py. */", "SECTIONS { .text.node : {"]
    with tempfile.TemporaryDirectory() as scratch:
        sections = build(Path(scratch))
        unplaced = set(sections)
        for title, wanted in groups(Tracer(Path(scratch), sections)):
            lines.append(f"/* {title} */")
            for file, patterns in cover(wanted, unplaced, title.startswith("Each flight")):
                lines += [f"{file}(", *patterns, ")"]
            print(f"{title}: up to {sum(section.size for section in set(sections) - unplaced):,} B")
    lines.append("} } INSERT BEFORE .text;\n")
    (ROOT / "crates/rankcast/code-order.ld").write_text("\n".join(lines))


if __name__ == "__main__":
    main()
