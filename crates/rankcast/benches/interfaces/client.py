"""Moves the file `payload` through a node a number of times, and prints the seconds that it took.

A third argument is a consumer's name.
"""

import sys
import time
from itertools import islice
from pathlib import Path

from rankcast import Batch, Now, Oldest, Publisher, Subscriber

node, count, payload = sys.argv[1], int(sys.argv[2]), Path("payload").read_bytes()
start = time.monotonic()
if node.startswith("source"):
    with Publisher("bench", [node]) as publisher:
        for _ in range(count):
            last = publisher.send(payload)
        assert last.result() == count
elif len(sys.argv) > 3:
    with Subscriber([node], [Oldest("north")], consumer=sys.argv[3]) as subscriber:
        for batch in islice((event for event in subscriber if isinstance(event, Batch)), count):
            assert batch.payload == payload
            subscriber.ack(batch.position)
else:
    with Subscriber([node], [Now("north")]) as subscriber:
        batches = (event for event in subscriber if isinstance(event, Batch))
        assert all(batch.payload == payload for batch in islice(batches, count))
print(time.monotonic() - start)
