"""The rule of what is recoverable, as docs/promises.md states it."""

import bisect
import itertools
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

from . import history
from .delivery import PROMISED
from .flow import Router
from .history import Batch, History, Reader, Volume
from .mesh import Stream
from .run import Run
from .timeline import Spans, covers

REACTION = 3
ROUND_TRIPS = 3
HAD_ROOM = "there was room for it"
EVER = 4000
"""Longer than any batch is kept, so the mesh's last state may be cut off there."""


def _extend(spans: Spans, start: float, end: float) -> None:
    spans.append((spans.pop()[0] if spans and spans[-1][1] == start else start, end))


@dataclass(frozen=True)
class _Stretch:
    """Connected time in which nothing changes."""

    start: float
    end: float
    reaction: float
    room: dict[bool, float]


class _Sum:
    """Adds a rate up over stretches."""

    def __init__(self, stretches: list[_Stretch], rate: Callable[[_Stretch], float]) -> None:
        self._stretches, self._rates = stretches, [rate(each) for each in stretches]
        self._starts = [each.start for each in stretches]
        self._totals = [0, *itertools.accumulate(rate(each) * (each.end - each.start) for each in stretches)]

    def by(self, at: float) -> float:
        if (index := bisect.bisect(self._starts, at) - 1) < 0:
            return 0
        stretch = self._stretches[index]
        return self._totals[index] + self._rates[index] * (min(at, stretch.end) - stretch.start)

    def reaches(self, total: float) -> float:
        if (index := bisect.bisect(self._totals, total) - 1) == len(self._stretches):
            return math.inf
        return self._starts[index] + (total - self._totals[index]) / self._rates[index]


class _Room:
    """What one stream's paths to one reader could carry, over time."""

    def __init__(self, past: History, reader: Reader, stream: Stream, router: Router) -> None:
        self.connected: Spans = []
        self._fed: Spans = []
        stretches = []
        ends = [*(state.at for state in past.states[1:]), past.states[-1].at + EVER]
        for index, (state, end) in enumerate(zip(past.states, ends, strict=True)):
            if not (flow := router.flow(stream, state)):
                continue
            _extend(self.connected, state.at, end)
            wait = ROUND_TRIPS * flow.round_trip
            start = max(state.at, self.connected[-1][0] + wait)
            if start < end and flow.fed and not reader.second:
                _extend(self._fed, start, end)
            # Nobody can use a limit's end before news of it has gone round, so it holds for `wait` longer.
            parts = [
                (ends[earlier] + wait, held.room)
                for earlier in range(bisect.bisect(ends, start - wait), index)
                if (cores := past.states[earlier].cores) != state.cores
                and (held := router.flow(stream, replace(state, cores=cores)))
            ] + [(end, flow.room)]
            for first, (until, _) in enumerate(parts):
                if start < (until := min(until, end)):
                    paused = sum(max(min(b, until) - max(a, start), 0) for a, b in reader.pauses)
                    least = {on: min(each[on] for _, each in parts[first:]) for on in flow.room}
                    room = {on: rate * (1 - paused / (until - start)) for on, rate in least.items()}
                    stretches.append(_Stretch(start, until, REACTION + wait, room))
                    start = until
        self._reactions = _Sum(stretches, lambda each: 1 / each.reaction)
        self.bytes = {on: _Sum(stretches, lambda each: each.room[on]) for on in (True, False)}  # noqa: B023

    def ready(self, at: float) -> float:
        """When the mesh has had its time to react to something that happened at `at`."""
        return self._reactions.reaches(self._reactions.by(at) + 1)

    def fed(self, batch: Batch) -> bool:
        ready = self.ready(batch.acked)
        return covers(self._fed, batch.offered - (ready - batch.acked), ready)


def _unused(past: History, life: float, room: _Room, on: bool, fetched: set[Batch]) -> list[float]:
    """For each batch, the least room that was left unused in any period that holds its life."""
    sizes = (Volume(1, batch.size).fetched if batch in fetched else 0 for batch in past.batches)
    used, total = [0, *itertools.accumulate(sizes)], room.bytes[on].by
    # Room less use, from the first batch on. A period's is that at its end less that at its start.
    starts = [total(room.ready(batch.acked)) - used[index] for index, batch in enumerate(past.batches)]
    ends = [total(batch.acked + life) - used[index + 1] for index, batch in enumerate(past.batches)]
    least = reversed([*itertools.accumulate(reversed(ends), min)])
    return [end - start for start, end in zip(itertools.accumulate(starts, max), least, strict=True)]


def _unexcused(past: History, reader: Reader) -> Iterator[tuple[Batch, str]]:
    router, end = Router(past, reader), past.states[-1].at
    rooms = {stream.name: _Room(past, reader, stream, router) for stream in past.streams}

    def kept(batch: Batch) -> bool:
        until = reader.got.get(batch, batch.acked + past.lives[batch.stream])
        return not any(batch.acked <= kill < until for kill in reader.kills)

    fed = {batch for batch in past.batches if rooms[batch.stream].fed(batch) and kept(batch)}
    for stream, room in rooms.items():
        life = past.lives[stream]
        window = PROMISED + life - past.retention
        with_feed = _unused(past, life, room, True, reader.got.keys() - fed)
        without = _unused(past, life, room, False, set(reader.got))
        ends_connected = covers(room.connected, end, end + 1)
        # A batch that awaits its notice holds up all that follow.
        held_up = False
        for batch, *unused in zip(past.batches, with_feed, without, strict=True):
            # A second reader is still reading when the run ends.
            unread = reader.second and batch not in reader.told
            if batch.stream != stream or batch in reader.got or (unread and batch.acked + life > end):
                continue
            promised = any(a <= batch.acked + window and batch.acked < b for a, b in room.connected)
            paused = bisect.bisect(reader.pauses, (reader.told.get(batch, math.inf),))
            asked = max(batch.acked, reader.pauses[paused - 1][1] if paused else -math.inf)
            in_time = room.ready(asked) < batch.acked + life
            fits = batch in fed or max(unused) >= Volume(1, batch.size).fetched
            could_be_told = ends_connected or room.ready(batch.acked + life) < end
            if promised and in_time and fits and not held_up:
                yield batch, HAD_ROOM
            elif batch not in reader.told and could_be_told and not unread:
                yield batch, "had no notice"
            else:
                held_up |= batch not in reader.told


def unexcused(past: History) -> Iterator[tuple[Reader, Batch, str]]:
    shortest = replace(past, lives=dict.fromkeys(past.lives, past.retention))
    for reader in past.readers:
        if any(batch not in reader.got for batch in past.batches):
            # A life may outlast the run. What fitted into the retention time is owed by the end all the same.
            brief = _unexcused(shortest, reader) if shortest.lives != past.lives else ()
            owed = {batch: why for batch, why in brief if why == HAD_ROOM}
            yield from ((reader, *loss) for loss in (owed | dict(_unexcused(past, reader))).items())


def recoverable(run: Run) -> Iterator[str]:
    """A batch may be lost only if there was no room for it, and then it needs a notice."""
    for reader, batch, why in unexcused(history.of(run)):
        when = run.when(batch.acked)
        yield f"{reader.name} never got {batch.stream} {batch.seq}, acknowledged at {when}, and {why}"
