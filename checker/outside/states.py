"""The rules on how subscribers are told that a stream stands. Each yields its breaches."""

import itertools
import math
from collections.abc import Iterator

from .delivery import SLACK
from .hearing import unheard
from .mesh import UPLINKS, Stream
from .records import Line, only
from .run import Run

SILENT_AFTER = 3.5
BEHIND_AFTER = 1
SETTLED = 4
"""Time for links to come up, and for a fresh head to be fetched."""


def _lasting(run: Run) -> Iterator[tuple[str, Stream, str, list[Line]]]:
    """Each stream of each subscriber that reads all through a run, with its receiver and its lines."""
    for (name, lines), stream in itertools.product(run.subscribers.items(), run.mesh.streams):
        if lines[0]["lasting"]:
            own = [line for line in lines if line.get("stream", stream.name) == stream.name]
            yield name, stream, lines[0]["receiver"], own


def _with_states(lines: list[Line]) -> Iterator[tuple[str | None, Line]]:
    """Each line, with the state that its reader then believed. One that starts again believes none."""
    state = None
    for line in lines:
        if line["what"] in ("asked", "state"):
            state = line.get("state")
        yield state, line


def _with_last_calls(run: Run, lines: list[Line]) -> Iterator[Line]:
    """Adds the calls that never returned, because the run ended or their host lost power."""
    downs = (line for line in only(run.log, "down") if line["node"] == lines[0]["receiver"])
    ends = [run.end, *(line["at"] for line in downs if line["how"] == "power")]
    for line, following in itertools.zip_longest(lines, lines[1:]):
        yield line
        if following is None or following["what"] == "asked":
            idle = line["until" if line["what"] == "nap" else "at"]
            ended = min((end for end in ends if end > line["at"] - SLACK), default=run.end)
            yield {"what": "wait", "since": idle + SLACK, "at": ended}


def _calls(run: Run, name: str, stream: Stream) -> Iterator[Line]:
    """Each of a reader's calls that it began, or came out of, in the belief that the source is heard."""
    heard = False
    for line in _with_last_calls(run, run.subscribers[name]):
        own = line["what"] == "state" and line["stream"] == stream.name
        before, heard = heard, line["state"] != "SILENT" if own else heard and line["what"] != "asked"
        if "since" in line and (before or heard):
            # States come in no order among themselves, and one stream's may wait for another's.
            yield line | {"waited": before, "misled": heard and (own or line["what"] in ("batch", "gap"))}


def falls_silent(run: Run) -> Iterator[str]:
    """A subscriber that cannot hear its source is told so, before any batch that it has yet to read."""
    for name, stream, receiver, _ in _lasting(run):
        calls = [*_calls(run, name, stream)]
        for due, end in unheard(run, stream, receiver, SILENT_AFTER):
            end -= run.skew
            for call in (call for call in calls if due < call["at"] and call["since"] < end):
                misled = call["misled"] and call["at"] < end and run.surely_after(name, call, due)
                wait = call | {"at": min(call["at"], end)}
                if misled or (call["waited"] and run.surely_after(name, wait, max(due, call["since"]))):
                    yield f"{name} falsely heard {stream.name}, {run.when(due)} to {run.when(wait['at'])}"
                    break


def live_is_current(run: Run) -> Iterator[str]:
    """A live reader has heard of all but the last 3.5 s, and has not waited over a second for any of it."""
    for name, stream, _, lines in _lasting(run):
        following = None
        for state, line in _with_states(lines):
            acked = run.acked_at.get((stream.name, following or 0), math.inf)
            overdue = line["at"] - acked > SILENT_AFTER + BEHIND_AFTER + 2 * SLACK
            if state == "LIVE" and overdue and line["what"] in ("state", "batch", "gap"):
                yield f"{name} was live at {run.when(line['at'])}, {line['at'] - acked:.2f} s behind: {line}"
            following = line["seq"] + 1 if line["what"] == "batch" else line.get("next", following)


def live_again(run: Run) -> Iterator[str]:
    """Once the faults are over, a subscriber that has read everything is told that it is live."""
    calm = max(line["at"] for line in only(run.log, "up", "cuts") if line["at"] < run.end)
    for name, stream, _, lines in _lasting(run):
        last = max([calm, *(line["at"] for line in only(lines, "batch", "gap", "nap"))])
        state = [state for state, line in _with_states(lines) if line["at"] < run.end][-1]
        if name in UPLINKS and last + SETTLED < run.end and state != "LIVE":
            yield f"{name} ends with {stream.name} {state}, with nothing to read since {run.when(last)}"
