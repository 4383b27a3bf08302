"""A publisher that pipelines, retries and fails over, and never sends a batch twice.

After any failure it opens a new call, and offers again, in order and under the same numbers,
everything that is not known to be committed.
"""

import contextlib
import logging
import math
import queue
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Self

from . import rankcast_pb2 as pb
from ._client import check_not_forgotten, read_outcome
from ._clock import PeerClock, clock_us
from ._endpoint import TO_NOTICE_MS, Connection, Endpoint, Owner, Rotation
from ._errors import NotSent, Refused, Unavailable, Unknown, unexpected
from ._receipt import Callbacks, Receipt
from ._threads import Condition, Cue, shielded, start_thread

MAX_BATCH_BYTES = 49_152

# How long a source may owe an answer, and not say that it is busy, before the next one is tried. Earlier
# releases never say so, so this only catches one that hangs. Pings catch a lost one, and one
# without keepers says so.
_PATIENCE = 30
# A sound source, or its keepers, may be quiet for nearly this long on a busy machine.
_LEAST_TO_NOTICE_MS = 1000
# After this long, a source says by itself that it has no keepers, and which are missing.
_SOURCES_PATIENCE_MS = 2000
_BUNDLE_BYTES = 512 << 10
# So many of the largest batches fit in a request.
_REQUEST_BATCHES = 20

_log = logging.getLogger("rankcast")


@dataclass(slots=True)
class _Pending:
    offer: pb.Offer
    receipt: Receipt
    made_us: int
    """When the application handed it over."""
    in_doubt: int = 0
    """How many times it was offered with no word that it was not sent."""


class _Call:
    """One `Publish` call. It cuts itself off when an answer is overdue, or no time is left."""

    def __init__(
        self,
        connection: Connection,
        opening: pb.Open,
        time_left: Callable[[], float],
        excuse: Callable[[int], None],
    ) -> None:
        """`excuse` is told when the source says that it is busy, and when this call began."""
        self._excuse, self._began_us = excuse, clock_us()
        self._connection = connection
        self._time_left = time_left
        self._offers: queue.SimpleQueue[_Pending | None] = queue.SimpleQueue()
        self._sent, self._answered, self._busy = 1, 0, 0
        self._overdue = self._ended = False
        # A source of release 0.3.0 does not show its clock.
        self._source_clock: PeerClock | None = None
        self._closed, self._heard = Cue(), Cue()
        self._replies = connection.stream("Publish", self._requests(opening), pb.PublishReply)
        start_thread("watch", self._watch)

    def send(self, pending: _Pending) -> None:
        self._sent += 1
        self._offers.put(pending)

    def _requests(self, opening: pb.Open) -> Iterator[pb.PublishRequest]:
        """Bundles the offers that are waiting, since a message costs far more than its contents."""
        yield pb.PublishRequest(open=opening)
        offers, size = list[pb.Offer](), 0
        for pending in iter(self._offers.get, None):
            offer = pb.Offer()
            offer.CopyFrom(pending.offer)
            if source := self._source_clock:
                if source.date(pending.made_us) is None:
                    # A request with no offers asks for a reading.
                    yield pb.PublishRequest()
                while (made_us := source.date(pending.made_us)) is None:
                    if self._ended:
                        return
                    self._heard.take()
                offer.made_us = made_us
            offers.append(offer)
            size += offer.ByteSize()
            if size >= _BUNDLE_BYTES or self._offers.empty():
                yield pb.PublishRequest(offers=offers)
                offers, size = [], 0

    def reply(self) -> pb.PublishReply:
        try:
            reply = next(self._replies)
        except Unavailable:
            if self._overdue:
                advice = "offer less, or restart it"
                raise Unavailable(f"the source gave no answer for {_PATIENCE} s; {advice}") from None
            raise
        self._answered += len(reply.outcomes) + reply.HasField("opened")
        if self._source_clock:
            self._source_clock.hear(reply.clock_us, clock_us())
        elif reply.HasField("clock_us"):
            self._source_clock = PeerClock(reply.clock_us, clock_us())
        self._heard.give()
        if reply.busy:
            self._busy += 1
            self._excuse(self._began_us)
        return reply

    def close(self) -> None:
        self._closed.give()

    def _watch(self) -> None:
        progress, since = 0, time.monotonic()
        while not self._overdue and (left := self._time_left()) > 0:
            if self._closed.take(min(left, _PATIENCE / 10)):
                break
            if self._answered == self._sent or self._answered + self._busy != progress:
                progress, since = self._answered + self._busy, time.monotonic()
            self._overdue = time.monotonic() - since > _PATIENCE
        self._ended = True
        self._heard.give()
        self._offers.put(None)
        self._connection.close()


class Publisher:
    """Sends batches in order, each at most once, through whichever listed source is the writer.

    `id` is lasting, and one program at a time may use it. Up to `window` batches may await their
    acknowledgement. If no source serves it for `give_up_after`, a batch fails, and so do all after it:
    the stream never holds a later batch without the earlier ones. Make a new publisher to go on.

    It sends on no stream but `stream`, which by default is that of the first source that answers.
    """

    def __init__(
        self,
        id: str,
        sources: Iterable[Endpoint],
        *,
        stream: str = "",
        window: int = 256,
        give_up_after: float = 30,
    ) -> None:
        self._sources = Rotation(sources)
        # A quiet source is taken for lost in time to try another, if there is one. A limit of zero only rules
        # out a second try.
        share_ms = give_up_after * 1000 / (2 if self._sources.others else 1) or TO_NOTICE_MS
        self._to_notice_ms = int(min(max(share_ms, _LEAST_TO_NOTICE_MS), TO_NOTICE_MS))
        self._opening = pb.Open(
            publisher=pb.Publisher(stream=stream, id=id),
            instance=secrets.randbits(64),
            clock=True,
            progress=True,
            patience_ms=self._to_notice_ms if self._to_notice_ms < _SOURCES_PATIENCE_MS else None,
        )
        self._window = max(1, window)
        self._give_up_after = give_up_after
        # When it started, or last saw a source serve.
        self._progressed_us = clock_us()
        # While the opening or a batch waits for a source that serves: when it gives up, and the latest cause.
        self._failing: tuple[float, Unavailable] | None = None
        self._warned = False
        self._owner = Owner()
        self._owner.check_threads()
        self._lock = Condition()
        self._pending: deque[_Pending] = deque()
        # Nothing that is on offer has a lower number in the stream.
        self._least_seq = 0
        self._ended: str | None = None
        # The call that takes offers, and the latest, which may still be opening.
        self._call: _Call | None = None
        self._latest: _Call | None = None
        try:
            shielded(self._start)
        except BaseException:
            # If a signal's handler raised it, the opening is still under way.
            self._ended = "the publisher did not open"
            if self._latest:
                self._latest.close()
            raise

    def _start(self) -> None:
        self._call, self._first_opened = self._open()
        self._last_request = self._first_opened.request
        self._failing, self._warned = None, False
        self._highest_offered = self._opening.returns_after = self._last_request
        self._driver = threading.Thread(
            target=self._run, args=[self._call], name="rankcast-publish", daemon=True
        )
        self._callbacks = Callbacks(self._driver)
        self._driver.start()

    @property
    def last_request(self) -> int:
        """The number of the latest request. At first it is the highest that this id ever committed."""
        return self._last_request

    def skip_sent(self, batches: Sequence[bytes]) -> Sequence[bytes]:
        """The batches after those that this id has committed, which a restarted program has yet to send.

        It raises `Refused` unless `batches` start with exactly those. Call it before any `send`.
        """
        self._owner.check_threads()
        check_not_forgotten(self._opening.publisher.id, self._first_opened)
        sent, publisher, instance = (
            batches[: self._last_request],
            self._opening.publisher,
            self._opening.instance,
        )
        requests = (
            pb.CheckSentRequest(
                publisher=publisher, instance=instance, payloads=sent[at : at + _REQUEST_BATCHES]
            )
            for at in range(0, len(sent) + 1, _REQUEST_BATCHES)
        )
        if self._last_request:
            with contextlib.closing(self._sources.connect()) as connection:
                connection.upload("CheckSent", requests, pb.CheckSentReply)
        return batches[self._last_request :]

    def send(self, payload: bytes, *, valid_for: float | None = None) -> Receipt:
        """Queues a batch, waiting while the window is full.

        Its age runs from now, and past `valid_for` subscribers see it as stale.
        """
        made_us = clock_us()
        self._owner.check_threads(NotSent)
        if not 1 <= len(payload) <= MAX_BATCH_BYTES:
            raise NotSent(f"the batch has {len(payload)} bytes, and one holds 1 to {MAX_BATCH_BYTES}")
        valid_for_ms = None if valid_for is None else int(min(valid_for * 1e3, 2**32 - 1))
        with self._lock:
            while len(self._pending) >= self._window and self._ended is None:
                self._lock.wait()
            if self._ended is not None:
                raise NotSent(self._ended)
            offer = pb.Offer(request=self._last_request + 1, payload=payload, valid_for_ms=valid_for_ms)
            pending = _Pending(offer, Receipt(offer.request, self._owner, self._callbacks), made_us)
            self._last_request = offer.request
            try:
                self._pending.append(pending)
                if self._call:
                    self._offer(self._call, pending)
            except BaseException:
                # A signal's handler raised it, perhaps before the offer was made. A new call makes them all.
                call, self._call = self._call, None
                if call:
                    call.close()
                raise
        return pending.receipt

    def close(self) -> None:
        """Waits until every batch has its outcome, which its receipt holds, and its callbacks have run."""
        if not self._owner.has_threads():
            if self._pending and not self._owner.is_parent():
                raise Unknown(f"Python is exiting with {len(self._pending)} batches in doubt; close sooner")
            return
        if self._lock.is_held():
            raise Refused("a signal's handler cannot close the publisher that it interrupted; raise instead")
        with self._lock:
            self._ended = self._ended or "the publisher is closed"
            self._lock.notify_all()
            while self._pending:
                self._lock.wait()
            if self._call:
                self._call.close()
        shielded(self._driver.join)
        self._callbacks.wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _offer(self, call: _Call, pending: _Pending) -> None:
        pending.in_doubt += 1
        self._highest_offered = max(self._highest_offered, pending.receipt.request)
        call.send(pending)

    def _open(self) -> tuple[_Call, pb.LastRequest]:
        """Tries the sources in turn until one is the writer, and learns where the numbering stands."""
        while True:
            try:
                with contextlib.ExitStack() as on_failure:
                    connection = self._sources.connect(self._to_notice_ms)
                    if not self._opening.publisher.stream:
                        on_failure.callback(connection.close)
                        self._opening.publisher.stream = self._stream_of(connection)
                        # From here on, the call closes it.
                        on_failure.pop_all()
                    self._latest = call = _Call(connection, self._opening, self._time_left, self._excuse)
                    on_failure.callback(call.close)
                    if self._ended is not None and not self._pending:
                        raise Unavailable(self._ended)
                    opened = self._opened(call)
                    self._check_remembered(opened)
                    on_failure.pop_all()
                    return call, opened
            except Unavailable as error:
                self._back_off(error)

    def _opened(self, call: _Call) -> pb.LastRequest:
        try:
            while not (reply := call.reply()).HasField("opened"):
                pass
        except Refused as error:
            # A source that has left the stream is passed over, like one that is lost.
            if self._opening.HasField("returns_after"):
                with contextlib.closing(self._sources.connect(self._to_notice_ms)) as connection:
                    if self._stream_of(connection).lower() != self._opening.publisher.stream.lower():
                        raise Unavailable(str(error)) from None
            raise
        return reply.opened

    def _stream_of(self, connection: Connection) -> str:
        """The name of the stream that a node sends, which is empty if it is no source."""
        patience = min(_PATIENCE, self._time_left())
        node = connection.call("Describe", pb.DescribeRequest(), pb.Description, patience)
        return node.streams[0] if node.role == "source" and node.streams else ""

    def _check_remembered(self, opened: pb.LastRequest) -> None:
        """The log forgets idle temporary ids, and would take a retry under one for a new batch."""
        with self._lock:
            if not self._pending or not self._pending[0].in_doubt:
                self._least_seq = opened.next
            elif self._least_seq < opened.forgotten_below:
                id = self._opening.publisher.id
                raise Refused(f"the log has forgotten {id!r}, so a retry might be sent twice")

    def _back_off(self, error: Unavailable) -> None:
        """Waits before the next source is tried, or raises `error` if trying is of no use."""
        if self._ended is not None and not self._pending:
            raise error
        if self._pending or not self._opening.HasField("returns_after"):
            if self._failing and self._time_left() <= 0:
                # The last try was cut short, and has less to say than the one before.
                raise self._failing[1]
            made_us = self._pending[0].made_us if self._pending else 0
            # Any earlier wait than it takes to notice a failure was for a source that served.
            since_us = max(made_us, self._progressed_us, clock_us() - TO_NOTICE_MS * 1000)
            self._failing = (
                self._failing[0] if self._failing else since_us / 1e6 + self._give_up_after,
                error,
            )
            if self._time_left() <= 0:
                raise error
        if not self._warned:
            self._warned = True
            _log.warning("%s; trying again", error)
        time.sleep(max(0, min(self._sources.failed(), self._time_left())))

    def _excuse(self, called_us: int) -> None:
        """The source has served through this call so far, so that time does not count."""
        since_us, self._progressed_us = max(self._progressed_us, called_us), clock_us()
        if self._failing:
            self._failing = self._failing[0] + (self._progressed_us - since_us) / 1e6, self._failing[1]

    def _time_left(self) -> float:
        failing = self._failing
        return failing[0] - clock_us() / 1e6 if failing else math.inf

    def _run(self, call: _Call) -> None:
        # Where the numbering stands, until a new call has been checked against it.
        reopened: pb.LastRequest | None = None
        try:
            while True:
                try:
                    if reopened is not None:
                        last_request, reopened = reopened.request, None
                        self._probe(call, last_request)
                        self._repeat(call, last_request)
                        self._resume(call)
                    for outcome in call.reply().outcomes:
                        self._settle(outcome, more_offered=True)
                except Unavailable as error:
                    with self._lock:
                        self._call = None
                    call.close()
                    self._back_off(error)
                    call, reopened = self._open()
        except Exception as error:  # Whatever the cause, no receipt may be left waiting.
            call.close()
            self._give_up(str(error))
        finally:
            self._callbacks.end()

    def _probe(self, call: _Call, last_request: int) -> None:
        """The log always checks a repeat of a publisher's last request, and may take earlier ones on trust.
        So that one goes first, or another program's batches under this id could pass for these."""
        with self._lock:
            last = [pending for pending in self._pending if pending.receipt.request == last_request]
            if last_request > self._highest_offered:
                raise self._shared_id()
            if not last or last[0] is self._pending[0]:
                return
            self._offer(call, last[0])
        while not (outcomes := call.reply().outcomes):
            pass
        if outcomes[0].HasField("not_sent") and not outcomes[0].not_sent.retry:
            raise self._shared_id()
        if not outcomes[0].HasField("committed"):
            raise Unavailable(outcomes[0].not_sent.reason or outcomes[0].unknown.reason)

    def _repeat(self, call: _Call, last_request: int) -> None:
        """Settles the requests whose numbers the log has, before any other is offered. If one of those
        numbers is another program's, the rest are next in turn, and would be sent without it."""
        with self._lock:
            repeats = [pending for pending in self._pending if pending.receipt.request <= last_request]
            for pending in repeats:
                self._offer(call, pending)
        while repeats and not repeats[-1].receipt.done():
            for outcome in call.reply().outcomes:
                self._settle(outcome)

    def _shared_id(self) -> Refused:
        return Refused(f"another program publishes as {self._opening.publisher.id!r}; give each its own id")

    def _resume(self, call: _Call) -> None:
        with self._lock:
            if not self._pending:
                self._failing, self._warned = None, False
                if self._ended is not None:
                    call.close()
            for pending in self._pending:
                self._offer(call, pending)
            self._call = call

    def _settle(self, outcome: pb.Outcome, more_offered: bool = False) -> None:
        """Takes the outcome of the oldest batch on offer."""
        with self._lock:
            if not self._pending or self._pending[0].receipt.request != outcome.request:
                raise unexpected("an outcome out of order")
            try:
                seq = read_outcome(outcome)
            except NotSent as error:
                # If its number is another program's, those behind it were next in turn, and stay in doubt.
                if outcome.not_sent.retry or not more_offered or len(self._pending) == 1:
                    self._pending[0].in_doubt -= 1
                raise (Unavailable if outcome.not_sent.retry else Refused)(str(error)) from None
            except Unknown as error:
                raise Unavailable(str(error)) from None
            receipt = self._pending.popleft().receipt
            self._lock.notify_all()
        self._progressed_us, self._failing, self._warned = clock_us(), None, False
        self._opening.returns_after = outcome.request
        self._least_seq = self._least_seq if seq is None else seq + 1
        self._sources.served()
        receipt.set_result(seq)

    def _give_up(self, reason: str) -> None:
        with self._lock:
            self._ended = self._ended or reason
            failed, self._pending = self._pending, deque()
            self._lock.notify_all()
        if failed:
            _log.error("%d batches were not sent, or are in doubt: %s", len(failed), reason)
        # Requests commit in order, so none can follow one that certainly was not sent.
        in_doubt = True
        for pending in failed:
            in_doubt = in_doubt and pending.in_doubt > 0
            pending.receipt.set_exception((Unknown if in_doubt else NotSent)(reason))
