"""Sends a switching order, one command a line. Run again after a crash, it sends only the rest.

python publish.py order-1042.txt grid/source-1 grid/standby-1
"""

import argparse
import sys
from pathlib import Path

from rankcast import Error, Publisher


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("order", type=Path, help="lines such as: breaker-7 open")
    parser.add_argument("sources", nargs="+", help="the folders of a stream's source and standbys")
    parser.add_argument("--valid-for", type=float, default=10, help="seconds until a command is stale")
    args = parser.parse_args()
    commands = [line.encode() for line in args.order.read_text("utf-8-sig").split("\n") if line.strip()]

    # The order is its own publisher, so the mesh knows how much of it has been sent. The window takes
    # the whole order, so that every command's age runs from now.
    with Publisher(args.order.stem, args.sources, window=len(commands)) as publisher:
        rest = publisher.skip_sent(commands)
        receipts = [publisher.send(command, valid_for=args.valid_for) for command in rest]
        for command, receipt in zip(rest, receipts, strict=True):
            print(f"committed {receipt.result()}: {command.decode()}")


if __name__ == "__main__":
    try:
        main()
    except Error as error:
        sys.exit(str(error))
