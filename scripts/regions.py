#!/usr/bin/env python3
"""Prints a lab scenario of the grid as a lattice of regions, each a site for one host.

A region has two or three relays, a trunk to each neighbour, and substations with two uplinks.
"""

import argparse
import random
from itertools import combinations

SHARES = (0.3, 0.2, 0.17, 0.15, 0.11, 0.07)
REGIONS, RELAYS, RECEIVERS = 54, 160, 900


def node(name: str, role: str, region: int) -> None:
    print(f'[[node]]\nname = "{name}"\nrole = "{role}"\nsite = "region{region}"')


def link(a: str, b: str, delay_ms: float = 0.3) -> None:
    print(f'[[link]]\nends = ["{a}", "{b}"]\ndelay_ms = {delay_ms}')


def center(name: str, region: int, uplinks: list[str], rate: float) -> None:
    sources, keepers = [name, f"{name}-standby"], [f"{name}-keeper{n}" for n in (1, 2, 3)]
    for place, member in enumerate(sources + keepers):
        node(member, "source" if member in sources else "keeper", region)
        for step in range(2 if member in sources else 1):
            link(member, uplinks[(place + step) % len(uplinks)])
    print(f'[[stream]]\nname = "{name}"\nsources = {sources}\nkeepers = {keepers}\nrate = {rate:.2f}')


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", nargs=2, type=int, default=(9, 6), metavar=("WIDE", "HIGH"))
    parser.add_argument("--rate", type=float, default=1000, help="batches a second, from all six sources")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--fault", choices=("relay-host", "writer-host", "region"), help="it comes at 5 s")
    args = parser.parse_args()
    wide, count, rng = args.size[0], args.size[0] * args.size[1], random.Random(1)

    print(f"duration = {args.seconds}\nquarantine = false\nfailover = 'auto'\nlinks = {{ loss = 0.01 }}")
    print("keeper_links = { delay_ms = 0.3 }\ntraffic = { arrivals = 'poisson' }")
    numbers = range(round(RELAYS * count / REGIONS))
    relays = [[f"r{region}-relay{n}" for n in numbers[region::count]] for region in range(count)]
    for region, own in enumerate(relays):
        for relay in own:
            node(relay, "relay", region)
        for a, b in combinations(own, 2):
            link(a, b)
        for other in [region + 1] * ((region + 1) % wide > 0) + [region + wide] * (region + wide < count):
            link(rng.choice(own), rng.choice(relays[other]), 0.5)
        for place, n in enumerate(range(region, round(RECEIVERS * count / REGIONS), count)):
            node(f"r{region}-sub{n}", "receiver", region)
            link(f"r{region}-sub{n}", own[place % len(own)])
            link(f"r{region}-sub{n}", own[place % len(own) - 1], 1.5)
    homes = rng.sample(range(count), len(SHARES)) if count >= len(SHARES) else range(len(SHARES))
    for n, (home, share) in enumerate(zip(homes, SHARES, strict=True), 1):
        center(f"source{n}", home % count, relays[home % count], args.rate * share)
    node("monitor", "monitor", 0)
    for relay in relays[0][:2]:
        link("monitor", relay)

    print(f'[[liar]]\nrelay = "{relays[homes[0]][0]}"\nrank = 4\nshare = 0.4')
    faults = {
        "relay-host": f'kind = "kill"\nnodes = "r{count // 2}-*"',
        "writer-host": 'kind = "kill"\nnodes = "@host:source1"\nfor = 10',
        "region": f'kind = "partition"\nnodes = "r{count // 2}-*"\nfor = 20',
    }
    if args.fault:
        print(f"[[fault]]\nat = 5\n{faults[args.fault]}")


if __name__ == "__main__":
    main()
