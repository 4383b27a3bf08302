#!/usr/bin/env python3
"""Prints a lab scenario of the grid as a lattice of regions, each a site for one host.

A region has two or three relays, a trunk to each neighbour, and substations with two uplinks.
A stream's standby is in the region next to its writer's, so that the stream outlives either.
"""

import argparse
import random
from itertools import combinations

SHARES = (0.3, 0.2, 0.17, 0.15, 0.11, 0.07)
REGIONS, RELAYS, RECEIVERS = 54, 160, 900
# The least retention, the seconds of a stream that fit in a log, and what a batch takes there.
RETENTION_S, LOG_S, STORED_MB = 35, 37, 0.0487


def node(name: str, role: str, region: int) -> None:
    print(f'[[node]]\nname = "{name}"\nrole = "{role}"\nsite = "region{region}"')


def link(a: str, b: str, delay_ms: float = 0.3) -> None:
    print(f'[[link]]\nends = ["{a}", "{b}"]\ndelay_ms = {delay_ms}')


def machines(relay_cores: int, cores: int) -> None:
    print(f"[roles]\nrelay = {{ cores = {relay_cores}, nic_mbit = 120_000 }}")
    for role in ("receiver", "source", "keeper", "monitor"):
        print(f"{role} = {{ cores = {cores}, nic_mbit = 10_000 }}")


def center(name: str, homes: tuple[int, int], relays: list[list[str]], rate: float) -> None:
    sources, keepers = [name, f"{name}-standby"], [f"{name}-keeper{n}" for n in (1, 2, 3)]
    for source, home in zip(sources, homes, strict=True):
        node(source, "source", home)
        for uplink in relays[home][:2]:
            link(source, uplink)
    for place, keeper in enumerate(keepers):
        home = homes[place % 2]
        node(keeper, "keeper", home)
        link(keeper, relays[home][-1 - place // 2])
    print(f'[[stream]]\nname = "{name}"\nsources = {sources}\nkeepers = {keepers}\nrate = {rate:.2f}')


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", nargs=2, type=int, default=(9, 6), metavar=("WIDE", "HIGH"))
    parser.add_argument("--rate", type=float, default=1000, help="batches a second, from all sources")
    parser.add_argument("--streams", type=int, choices=range(1, len(SHARES) + 1), default=len(SHARES))
    parser.add_argument("--substations", type=float, default=RECEIVERS / REGIONS, help="in each region")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--fault", choices=("relay-host", "writer-host", "region"), help="it comes at 5 s")
    parser.add_argument(
        "--lasting",
        action="store_true",
        help="for scripts/outages.py: equal, even streams, declared machines, and logs that fill in 37 s",
    )
    parser.add_argument(
        "--cores", nargs=2, type=int, default=(12, 2), metavar=("RELAY", "OTHER"), help="with --lasting"
    )
    args = parser.parse_args()
    weights = [1.0] * args.streams if args.lasting else SHARES[: args.streams]
    rates = [args.rate * weight / sum(weights) for weight in weights]
    wide, count, rng = args.size[0], args.size[0] * args.size[1], random.Random(1)

    print(f"duration = {args.seconds}\nquarantine = false\nfailover = 'auto'\nlinks = {{ loss = 0.01 }}")
    print("keeper_links = { delay_ms = 0.3 }")
    print(f"expect.outages = {{ min = {3 * args.lasting}, max = {3 * args.lasting} }}")
    if args.lasting:
        print(f"retention = {RETENTION_S}\nkeep = 600\nkeep_mb = {round(rates[0] * LOG_S * STORED_MB)}")
        machines(*args.cores)
    else:
        print("traffic = { arrivals = 'poisson' }")
    numbers = range(round(RELAYS * count / REGIONS))
    relays = [[f"r{region}-relay{n}" for n in numbers[region::count]] for region in range(count)]
    for region, own in enumerate(relays):
        for relay in own:
            node(relay, "relay", region)
        for a, b in combinations(own, 2):
            link(a, b)
        for other in [region + 1] * ((region + 1) % wide > 0) + [region + wide] * (region + wide < count):
            link(rng.choice(own), rng.choice(relays[other]), 0.5)
        for place, n in enumerate(range(region, round(args.substations * count), count)):
            node(f"r{region}-sub{n}", "receiver", region)
            link(f"r{region}-sub{n}", own[place % len(own)])
            link(f"r{region}-sub{n}", own[place % len(own) - 1], 1.5)
    homes = rng.sample(range(count), len(rates)) if count >= len(rates) else range(len(rates))
    for n, (home, rate) in enumerate(zip(homes, rates, strict=True), 1):
        beside = home + 1 if (home + 1) % wide else home - 1
        center(f"source{n}", (home % count, beside % count), relays, rate)
        # Its writer's host is to lose power, and a publisher there would stop too.
        if args.lasting and n == len(rates):
            print(f'publisher_at = "source{n}-standby"')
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
