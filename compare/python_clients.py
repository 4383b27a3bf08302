"""Times rankcast's Python client beside `nats-py` on JetStream, on loopback. See docs/alternatives.md.

Each system keeps three copies on file. A publisher and a subscriber are processes of their own. Every
message is acknowledged, and compared in full when it arrives.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import random
import subprocess
import tempfile
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import nats
from nats.aio.msg import Msg
from nats.js.api import PubAck

import rankcast

ADDRESS = "127.77.0.1"
NATS_URL = f"nats://{ADDRESS}:4300"
STREAM = "north"
# The publisher starts this long after the subscriber, which has connected by then.
HEAD_START_S = 1


@dataclass(frozen=True)
class Load:
    folder: Path
    count: int
    size: int
    window: int
    seed: int

    def messages(self) -> list[bytes]:
        draw = random.Random(self.seed)
        return [draw.randbytes(self.size) for _ in range(self.count)]


Span = tuple[float, float]
"""When a client began and ended, on the clock that all processes share."""


@contextlib.contextmanager
def running(folder: Path, command: str) -> Iterator[None]:
    with (folder / "servers.log").open("a") as log:
        server = subprocess.Popen(command.split(), cwd=folder, stdout=log, stderr=log)
    try:
        yield
    finally:
        server.terminate()
        server.wait()


@contextlib.contextmanager
def rankcast_servers(folder: Path) -> Iterator[None]:
    init = f"rankcast init . --rate 1000000 --address {ADDRESS}"
    subprocess.run(init.split(), cwd=folder, check=True, capture_output=True)
    with running(folder, "rankcast up"):
        rankcast.Publisher("probe", [folder / "source-1"]).close()
        yield


def rankcast_publish(load: Load) -> Span:
    messages = load.messages()
    with rankcast.Publisher("compare", [load.folder / "source-1"], window=load.window) as publisher:
        began = time.monotonic()
        for message in messages:
            receipt = publisher.send(message)
        # No batch is committed without all before it.
        assert receipt.result() == load.count
        return began, time.monotonic()


def rankcast_subscribe(load: Load) -> Span:
    messages, began = load.messages(), time.monotonic()
    with rankcast.Subscriber([load.folder / "receiver-1"], [rankcast.Oldest(STREAM)]) as subscriber:
        batches = (event for event in subscriber if isinstance(event, rankcast.Batch))
        for message in messages:
            assert next(batches).payload == message
        return began, time.monotonic()


@contextlib.contextmanager
def nats_servers(folder: Path) -> Iterator[None]:
    routes = ",".join(f"nats://{ADDRESS}:{6300 + place}" for place in range(3))
    with contextlib.ExitStack() as servers:
        for place in range(3):
            own = f"-a {ADDRESS} -p {4300 + place} -n replica-{place} -js -sd replica-{place}"
            cluster = f"--cluster_name hub --cluster nats://{ADDRESS}:{6300 + place} --routes {routes}"
            servers.enter_context(running(folder, f"nats-server {own} {cluster}"))
        time.sleep(1)
        asyncio.run(add_stream())
        yield


async def add_stream() -> None:
    async with await nats.connect(NATS_URL) as client:
        # The servers elect a leader first.
        for _ in range(30):
            with contextlib.suppress(nats.errors.Error):
                await client.jetstream(timeout=1).add_stream(name=STREAM, num_replicas=3)
                return
            await asyncio.sleep(0.5)
    raise TimeoutError("JetStream did not start")


def nats_publish(load: Load) -> Span:
    async def publish(messages: list[bytes]) -> Span:
        async with await nats.connect(NATS_URL) as client:
            stream = client.jetstream(publish_async_max_pending=load.window)
            began, receipts = time.monotonic(), deque[asyncio.Future[PubAck]]()
            for message in messages:
                receipts.append(await stream.publish_async(STREAM, message))
                while len(receipts) > 1 and receipts[0].done():
                    receipts.popleft().result()
            assert (await asyncio.gather(*receipts))[-1].seq == load.count
            return began, time.monotonic()

    return asyncio.run(publish(load.messages()))


def nats_subscribe(load: Load) -> Span:
    async def subscribe(messages: deque[bytes]) -> Span:
        began, verdict = time.monotonic(), asyncio.Queue[bool]()

        async def take(message: Msg) -> None:
            is_right = message.data == messages.popleft()
            if not (is_right and messages):
                verdict.put_nowait(is_right)

        async with await nats.connect(NATS_URL) as client:
            await client.jetstream().subscribe(STREAM, cb=take, ordered_consumer=True)
            assert await verdict.get()
            return began, time.monotonic()

    return asyncio.run(subscribe(deque(load.messages())))


@dataclass(frozen=True)
class System:
    name: str
    servers: Callable[[Path], contextlib.AbstractContextManager[None]]
    publish: Callable[[Load], Span]
    subscribe: Callable[[Load], Span]

    def rates(self, load: Load) -> list[float]:
        """Messages a second: acknowledged, delivered as they are published, and read again afterwards."""
        with (
            self.servers(load.folder),
            ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as clients,
        ):
            reading = clients.submit(self.subscribe, load)
            time.sleep(HEAD_START_S)
            began, acknowledged = clients.submit(self.publish, load).result()
            spans = [(began, acknowledged), (began, reading.result()[1])]
            spans.append(clients.submit(self.subscribe, load).result())
        return [load.count / (end - start) for start, end in spans]


SYSTEMS = (
    System("rankcast", rankcast_servers, rankcast_publish, rankcast_subscribe),
    System("nats-py", nats_servers, nats_publish, nats_subscribe),
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=300_000, help="messages in a run")
    parser.add_argument("--size", type=int, default=100, help="bytes in a message")
    parser.add_argument("--window", type=int, default=4000, help="unacknowledged messages, for both systems")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each system, in turns")
    options = parser.parse_args()
    print(f"{'messages a second':20}{'acknowledged':>14}{'end to end':>14}{'read again':>14}")
    for _ in range(options.repeats):
        rates, seed = [], random.getrandbits(64)
        for system in SYSTEMS:
            with tempfile.TemporaryDirectory() as folder:
                rates.append(
                    system.rates(Load(Path(folder), options.count, options.size, options.window, seed))
                )
            print(f"{system.name:20}" + "".join(f"{rate:14,.0f}" for rate in rates[-1]), flush=True)
        print(
            f"{'ratio':20}" + "".join(f"{ours / theirs:14.2f}" for ours, theirs in zip(*rates, strict=True))
        )


if __name__ == "__main__":
    main()
