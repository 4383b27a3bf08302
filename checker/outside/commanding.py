"""The clients of a run with `--commands`: publishers that address and wait, and consumers that answer."""

import contextlib
import random
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import rankcast

from .mesh import GROUPS, UPLINKS, Mesh, Stream, members
from .recorders import digest_of, due_times, record
from .records import Journal

CONSUMER = "breakers"
WAYS = ["had", "taken", "replies"]
"""What a publisher can wait for."""
WAITS = 48
"""How many are open at once."""
LAST_WAIT = 25


class _Commander:
    def __init__(self, publisher: rankcast.Publisher, log: Journal, rng: random.Random) -> None:
        self._publisher, self._log, self._rng = publisher, log, rng
        self._pool = ThreadPoolExecutor(WAITS)
        self._waits: list[Future[None]] = []
        self.sent: list[tuple[rankcast.Receipt, list[str] | None]] = []

    def send(self, to: list[str] | None) -> None:
        """Most commands are small enough to share a bundle."""
        payload = self._rng.randbytes(self._rng.choice([8, 8, 60, 60, 900, 16_000, 16_001]))
        own = {"request": self._publisher.last_request + 1, "hash": digest_of(payload)}
        self._log.add("offer", size=len(payload), valid_for=None, to=to, **own)
        called = time.time()
        receipt = self._publisher.send(payload, to=to)
        own |= {"called": called, "returned": time.time()}
        receipt.add_done_callback(lambda _: self._log.add("ack", seq=receipt.result(), **own))
        self.sent.append((receipt, to))

    def has_room(self) -> bool:
        return sum(not wait.done() for wait in self._waits) < WAITS

    def wait(self, receipt: rankcast.Receipt, who: list[str], way: str, timeout: float) -> None:
        self._waits.append(self._pool.submit(self._wait, receipt, who, way, timeout))

    def finish_waits(self) -> None:
        for wait in self._waits:
            wait.result()

    def _wait(self, receipt: rankcast.Receipt, who: list[str], way: str, timeout: float) -> None:
        lacking: list[str] = []
        replies: list[rankcast.Reply] = []
        try:
            if way == "replies":
                replies = receipt.replies(who, timeout=timeout)
            else:
                receipt.wait(who, taken_by=CONSUMER if way == "taken" else None, timeout=timeout)
        except rankcast.Unconfirmed as error:
            lacking, replies = error.lacking, error.replies
        except rankcast.Unavailable as error:  # No source answered in time, so nobody is said to have it.
            return self._log.add("unanswered", request=receipt.request, timeout=timeout, reason=str(error))
        answers = [[reply.receiver, reply.consumer, digest_of(reply.payload)] for reply in replies]
        self._log.add("waited", request=receipt.request, who=who, way=way, lacking=lacking, replies=answers)


def _some(rng: random.Random, names: list[str]) -> list[str]:
    return rng.sample(names, rng.randint(1, min(3, len(names))))


def command(mesh: Mesh, stream: Stream, work: Path, records: Path, zero: float) -> None:
    """Sends bursts under the faults, and one command after them. Then it asks again about earlier ones,
    which some receivers have by then skipped with a gap."""
    log = Journal(records / "publishers" / f"{stream.name}.commander.jsonl")
    rng, end = random.Random(f"{mesh.seed} {stream.name} commands"), zero + mesh.duration
    sources = [work / source for source in stream.sources]
    try:
        with rankcast.Publisher("commander", sources, give_up_after=600) as publisher:
            commander = _Commander(publisher, log, rng)
            for at in [*due_times(rng, stream.rate * mesh.offered / 4, zero, end)]:
                if time.time() > end:
                    break
                time.sleep(max(0, at - time.time()))
                for _ in range(rng.choice([1, 2, 6])):
                    commander.send(rng.choice([None, _some(rng, [*UPLINKS, *GROUPS])]))
                receipt, to = rng.choice(commander.sent[-3:])
                who, way = rng.choice([["all"], _some(rng, sorted(members(to)))]), rng.choice(WAYS)
                timeout = rng.choice([0.05, 0.5, 4])
                if commander.has_room():
                    commander.wait(receipt, who, way, timeout)
            time.sleep(max(0, end - time.time()))
            earlier = rng.sample(commander.sent, min(len(commander.sent), 3 * WAITS))
            commander.send(None)
            for way in WAYS:
                commander.wait(commander.sent[-1][0], ["all"], way, LAST_WAIT)
            commander.finish_waits()
            for receipt, _to in earlier:
                commander.wait(receipt, ["all"], rng.choice(WAYS), 1)
            commander.finish_waits()
        log.add("done")
    except rankcast.Error as error:
        log.add("failed", reason=str(error))


def consume(mesh: Mesh, receiver: str, work: Path, records: Path) -> None:
    """Notes each reply and acknowledgement before it makes it. It dawdles now and then, so that a receipt
    that does not wait for it comes first."""
    log = Journal(records / "subscribers" / f"{receiver}.jsonl")
    log.add("asked", receiver=receiver, start="oldest", lasting=True, recorder=receiver)
    rng = random.Random(f"{mesh.seed} {receiver} answers")
    starts = [rankcast.Oldest(stream.name) for stream in mesh.streams]
    subscriber = rankcast.Subscriber([work / receiver], starts, passed=True, consumer=CONSUMER)
    for event in record(subscriber, log):
        if isinstance(event, rankcast.Batch):
            time.sleep(0.2 if rng.random() < 1 / mesh.rate else 0)
            for _ in range(rng.choice([1, 1, 1, 2])):
                payload = rng.randbytes(rng.choice([8, 8, 200, 4096]))
                reply = {"stream": event.stream, "seq": event.seq, "hash": digest_of(payload)}
                log.add("replying", **reply)
                with contextlib.suppress(rankcast.Error):
                    subscriber.reply(event, payload)
                    log.add("replied", **reply)
        if isinstance(event, rankcast.Batch | rankcast.Gap | rankcast.Passed):
            log.add("taking", stream=event.stream, seq=event.position.next - 1)
            subscriber.ack(event.position)
