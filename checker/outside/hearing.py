"""The source's newest signature that can have reached a subscriber, by the hosts' account of the faults.

Every doubt is settled toward hearing: a fault counts from after it was made until before it was mended,
word travels at once by any path, and nobody forgets.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import TypeAlias

from .mesh import Stream
from .records import Line, only
from .run import Run
from .timeline import Spans

PATIENCE = 3
"""How long a running node goes on sending to a neighbour that it cannot hear."""
PAUSES = ("pause", "backup")

Wire: TypeAlias = tuple[str, str]


@dataclass
class _Faults:
    writers: set[str]
    """A standby signs nothing before it takes over. A fenced source may not know that it is."""
    running: set[str] = field(default_factory=set)
    started: set[str] = field(default_factory=set)
    """With the paused, whose sockets still fill."""
    cuts: dict[int, set[Wire]] = field(default_factory=lambda: defaultdict(set))

    def apply(self, line: Line) -> None:
        match line["what"]:
            case "takeover":
                self.writers.add(line["node"])
            case "up":
                self.running.add(line["node"])
                self.started.add(line["node"])
            case "down":
                self.running.discard(line["node"])
                if line["how"] not in PAUSES:
                    self.started.discard(line["node"])
            case "mending":
                self.cuts[line["host"]] &= {(a, b) for a, b in line["wires"]}
            case "cuts":
                self.cuts[line["host"]] = {(a, b) for a, b in line["wires"]}


def _changes(run: Run) -> list[Line]:
    changes = [*only(run.log, "takeover", "cuts")]
    if run.mesh.commands:
        # Failover is then automatic, so no host has an account of it.
        for node, events in run.events.items():
            changes += [
                line | {"node": node} for line in only(events, "takeover") if line["event"]["source"] == node
            ]
    changes += [line | {"at": line["since"], "what": "mending"} for line in only(run.log, "cuts")]
    changes += [line | {"at": line["since"]} for line in only(run.log, "up")]
    changes += [line | {"at": line["until"]} for line in only(run.log, "down")]
    in_time = sorted((line for line in changes if line["at"] < run.end), key=lambda line: line["at"])
    return [*in_time, {"at": run.end, "what": "end"}]


def _newest(run: Run, stream: Stream, receiver: str) -> Iterator[tuple[float, float, float]]:
    """For each stretch between two changes: its start, its end, and when the newest word can be from."""
    carriers = {name for name, role in run.mesh.roles.items() if role == "relay"}
    carriers |= {*stream.sources, *stream.keepers}
    wires = [wire for a, b in run.mesh.links for wire in [(a, b), (b, a)] if wire[0] in carriers]
    faults = _Faults({stream.sources[0]})
    heard = dict.fromkeys(run.mesh.roles, -math.inf)
    patience: dict[Wire, float] = dict.fromkeys(wires, 0)
    passed_on = -math.inf
    for change, following in itertools.pairwise(_changes(run)):
        faults.apply(change)
        start, end, cut = change["at"], following["at"], set[Wire]().union(*faults.cuts.values())
        open_until = {}
        for a, b in wires:
            answered = b in faults.running and (b, a) not in cut
            if not {a, b} <= faults.started:
                patience[a, b] = 0
            elif answered:
                patience[a, b] = PATIENCE
            if a in faults.running and (a, b) not in cut and patience[a, b] > 0:
                open_until[a, b] = end if answered else start + patience[a, b]
            if a in faults.running and not answered:
                patience[a, b] -= end - start
        heard |= {source: end for source in stream.sources if source in faults.writers & faults.running}
        while news := [
            (b, word) for (a, b), until in open_until.items() if (word := min(heard[a], until)) > heard[b]
        ]:
            heard |= dict(sorted(news))
        if receiver in faults.running:
            passed_on = heard[receiver]
        yield start, end, passed_on


def unheard(run: Run, stream: Stream, receiver: str, seconds: float) -> Spans:
    """When this receiver can have passed on nothing that the source signed in the last so many seconds."""
    spans: Spans = []
    for start, end, newest in _newest(run, stream, receiver):
        first = max(start, newest + seconds)
        if spans and spans[-1][1] == first:
            spans[-1] = spans[-1][0], end
        elif first < end:
            spans.append((first, end))
    return spans
