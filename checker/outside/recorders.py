"""Ordinary clients that write down all that they offer and are told. Each goes on from its own record."""

import hashlib
import itertools
import random
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from threading import Timer

import rankcast

from . import starving
from .mesh import UPLINKS, Mesh, Stream
from .records import Journal, Line, only, read
from .schedule import NAP

NAPPER = "sub-3"
"""This receiver's subscriber stops reading now and then."""
SLOW = ["sub-1", "sub-5"]
"""These have a second subscriber, which reads ten events a second and so falls ever further behind."""


def digest_of(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()[:32]


def _batch(name: str) -> tuple[bytes, float | None]:
    rng = random.Random(name)
    sizes = [1, rng.randint(2, 1500), rng.randint(1501, 49_152), rankcast.MAX_BATCH_BYTES, 48_000]
    (size,) = rng.choices(sizes, weights=[1, 15, 20, 4, 60])
    return rng.randbytes(size), rng.choice([None, 0.5, 2.0])


def due_times(rng: random.Random, rate: float, start: float, end: float) -> Iterator[float]:
    """Random arrivals at 95% of the rate, in spells from near silence to well past what is admitted."""
    at = spell_end = start
    while at < end:
        if at >= spell_end:
            spell_end, pace = at + rng.uniform(0.2, 2), rate * rng.choice([0.05, 0.7, 1, 1.2, 1.8])
        at = min(at + rng.expovariate(pace), spell_end)
        yield at


class _Offers:
    """Chooses each request's bytes. They change after "not sent", so a false "not sent" would show."""

    def __init__(self, name: str, path: Path) -> None:
        self._name, self.log = name, Journal(path)
        past = read(path)
        self._tries = {line["request"]: line["attempt"] for line in only(past, "offer")}
        self._in_doubt = set(self._tries)
        self.highest = max(self._tries, default=0)

    def send(self, publisher: rankcast.Publisher) -> rankcast.Receipt:
        request = publisher.last_request + 1
        attempt = self._tries.setdefault(request, 0)
        payload, valid_for = _batch(f"{self._name} {request} {attempt}")
        self.highest = max(self.highest, request)
        batch = {"hash": digest_of(payload), "size": len(payload), "valid_for": valid_for}
        self.log.add("offer", request=request, attempt=attempt, **batch)
        called = time.time()
        receipt = publisher.send(payload, valid_for=valid_for)
        call = {"called": called, "returned": time.time()}
        receipt.add_done_callback(partial(self._settle, receipt, digest_of(payload), call))
        return receipt

    def _settle(self, receipt: rankcast.Receipt, digest: str, call: Line, _: object) -> None:
        request, error = receipt.request, receipt.exception()
        if error is None:
            self.log.add("ack", request=request, seq=receipt.result(), hash=digest, **call)
        elif isinstance(error, rankcast.NotSent) and request not in self._in_doubt:
            self.log.add("not_sent", request=request, hash=digest, reason=str(error))
            self._tries[request] += 1
        else:
            self._in_doubt.add(request)
            self.log.add("unknown", request=request, reason=str(error), **call)


def publish(mesh: Mesh, stream: Stream, publisher_id: str, work: Path, records: Path, zero: float) -> None:
    """The `bulk` publisher waits out any fault. The `hasty` one gives up after a second, and opens again."""
    name = f"{stream.name}.{publisher_id}"
    offers = _Offers(f"{mesh.seed} {name}", records / "publishers" / f"{name}.jsonl")
    starving.watch(records / "starved" / f"{name}.jsonl")
    share, patience = (0.8, 600) if publisher_id == "bulk" else (0.2, 1)
    end = zero + mesh.duration
    rate = stream.rate * share * mesh.offered
    due = due_times(random.Random(f"{mesh.seed} {name}"), rate, max(zero, time.time()), end)
    sources = [work / source for source in stream.sources]
    while True:
        try:
            with rankcast.Publisher(publisher_id, sources, give_up_after=patience) as publisher:
                offers.log.add("opened", last_request=publisher.last_request)
                receipt = None
                for at in due:
                    if time.time() > end:
                        break
                    time.sleep(max(0, at - time.time()))
                    receipt = offers.send(publisher)
                # Leave no request in doubt.
                while publisher.last_request < offers.highest:
                    receipt = offers.send(publisher)
                if receipt:
                    receipt.result()
            return offers.log.add("done")
        except rankcast.Refused as error:
            return offers.log.add("failed", reason=str(error))
        except rankcast.Error:
            continue


def record(subscriber: rankcast.Subscriber, log: Journal) -> Iterator[rankcast.Event]:
    """Each event was returned at some moment from `since` to `at`."""
    try:
        since = time.time()
        for event in subscriber:
            add = partial(log.add, at=time.time(), since=since, stream=event.stream)
            match event:
                case rankcast.Begin():
                    add("begin", next=event.position.next, position=str(event.position))
                case rankcast.Batch():
                    origin = {"publisher": event.publisher, "request": event.request}
                    age = {"age": event.age, "stale": event.stale, "valid_for": event.valid_for}
                    position = str(event.position)
                    add(
                        "batch",
                        seq=event.seq,
                        hash=digest_of(event.payload),
                        position=position,
                        **origin,
                        **age,
                    )
                case rankcast.Gap(cause=rankcast.GapCause.UNVOUCHED) if not event.seqs:
                    add("unvouched", next=event.seqs.stop)
                case rankcast.Gap():
                    seqs = {"first": event.seqs.start, "next": event.seqs.stop}
                    add("gap", **seqs, cause=event.cause.name, position=str(event.position))
                case rankcast.Passed():
                    add("gap", first=event.seqs.start, next=event.seqs.stop, cause="PASSED")
                case rankcast.StateChange():
                    add("state", state=event.state.name)
            yield event
            since = time.time()
    except rankcast.Error as error:
        log.add("failed", reason=str(error))


def _resume(past: list[Line], stream: str) -> rankcast.Start:
    lines = [line for line in only(past, "begin", "batch", "gap") if line["stream"] == stream]
    return rankcast.Position.parse(lines[-1]["position"]) if lines else rankcast.Oldest(stream)


def _follow(
    mesh: Mesh, name: str, receivers: list[str], work: Path, records: Path
) -> tuple[Journal, Iterator[rankcast.Event]]:
    starving.watch(records / "starved" / f"{name}.jsonl")
    path = records / "subscribers" / f"{name}.jsonl"
    past, log = read(path), Journal(path)
    log.add("asked", receiver=receivers[0], start="oldest", lasting=len(receivers) == 1, recorder=name)
    starts = [_resume(past, stream.name) for stream in mesh.streams]
    subscriber = rankcast.Subscriber([work / receiver for receiver in receivers], starts)
    return log, record(subscriber, log)


def subscribe(mesh: Mesh, receiver: str, work: Path, records: Path) -> None:
    """Reads every stream at one receiver, for the whole run."""
    log, events = _follow(mesh, receiver, [receiver], work, records)
    next_nap = time.time() + 10
    for _ in events:
        if receiver == NAPPER and time.time() > next_nap:
            log.add("nap", until=time.time() + NAP)
            time.sleep(NAP)
            next_nap = time.time() + 15


def read_slowly(mesh: Mesh, receiver: str, work: Path, records: Path) -> None:
    _, events = _follow(mesh, f"{receiver}.slow", [receiver], work, records)
    for _event in events:
        time.sleep(0.1)


def roam(mesh: Mesh, receivers: list[str], work: Path, records: Path) -> None:
    """Reads every stream, and goes on at another receiver whenever it loses one."""
    _, events = _follow(mesh, f"{receivers[0]}.roaming", receivers, work, records)
    for _event in events:
        pass


def _save(batch: rankcast.Batch, folder: Path) -> None:
    """The header comes last, and whole, as it marks the pair as finished."""
    folder.mkdir(exist_ok=True)
    path = folder / f"{batch.stream}-{batch.seq}-{time.time_ns()}.batch"
    path.write_bytes(batch.payload)
    path.with_suffix(".draft").write_bytes(batch.header)
    path.with_suffix(".draft").rename(path.with_suffix(".header"))


def join_late(mesh: Mesh, host: int, work: Path, records: Path) -> None:
    """Opens one short subscription after another, at `oldest` or `now`, and saves the last batch of each."""
    receivers = [receiver for receiver in UPLINKS if mesh.host(receiver) == host]
    rng = random.Random(f"{mesh.seed} latecomers {host}")
    recorder = f"latecomers-{host}"
    starving.watch(records / "starved" / f"{recorder}.jsonl")
    while receivers:
        receiver, stream = rng.choice(receivers), rng.choice(mesh.streams).name
        start = rankcast.Oldest(stream) if rng.random() < 0.5 else rankcast.Now(stream)
        log = Journal(records / "subscribers" / f"{receiver}.{time.time_ns()}.jsonl")
        log.add(
            "asked", receiver=receiver, start=type(start).__name__.lower(), lasting=False, recorder=recorder
        )
        with rankcast.Subscriber([work / receiver], [start], headers=True) as subscriber:
            Timer(2, subscriber.close).start()
            events = [*itertools.islice(record(subscriber, log), 50)]
        for batch in [event for event in events if isinstance(event, rankcast.Batch)][-1:]:
            _save(batch, records / "saved")
        time.sleep(1)
