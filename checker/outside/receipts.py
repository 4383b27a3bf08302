"""The rules on receipts, addresses and replies. Each yields its breaches."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from .commanding import CONSUMER, WAYS
from .mesh import UPLINKS, members
from .records import Line, only
from .run import Number, Run


class _Wait(NamedTuple):
    number: Number
    line: Line
    asked: set[str]

    @property
    def confirmed(self) -> list[str]:
        return sorted(self.asked.difference(self.line["lacking"]))


def _addressees(run: Run) -> dict[Number, set[str]]:
    offers = (each for each in run.published("offer") if each[0] in run.numbers)
    return {(request[0], run.numbers[request]): members(line["to"]) for request, line in offers}


def _waits(run: Run) -> Iterator[_Wait]:
    addressees = _addressees(run)
    for request, line in run.published("waited"):
        number = request[0], run.numbers[request]
        yield _Wait(number, line, addressees[number] if line["who"] == ["all"] else members(line["who"]))


def count(run: Run) -> int:
    """How many times a publisher was told that a receiver had a batch."""
    return sum(len(wait.confirmed) for wait in _waits(run))


def _noted(run: Run, what: str) -> dict[tuple[str, Number], list[Line]]:
    notes = defaultdict(list)
    for receiver in UPLINKS:
        for line in only(run.subscribers[receiver], what):
            notes[receiver, (line["stream"], line["seq"])].append(line)
    return notes


def _skipped(run: Run, *, passed: bool) -> set[tuple[str, Number]]:
    return {
        (receiver, (gap["stream"], seq))
        for receiver in UPLINKS
        for gap in only(run.subscribers[receiver], "gap")
        if (gap["cause"] == "PASSED") == passed
        for seq in range(gap["first"], gap["next"])
    }


class _Outages:
    def __init__(self, run: Run) -> None:
        self._run = run
        self._changes = sorted(only(run.log, "up", "down", "cuts"), key=lambda line: line["at"])

    def surely_away(self, receiver: str, start: float, end: float) -> bool:
        """Whether it was stopped, deaf or mute all through."""
        start, end = start - self._run.skew, end + self._run.skew

        def states(key: str, value: object) -> list[Line]:
            """The last change that was surely made by the start, and any that can have followed."""
            own = [line for line in self._changes if line.get(key) == value]
            made = sum(line["until" if "until" in line else "at"] < start for line in own)
            return [
                line for line in own[max(made - 1, 0) :] if line["since" if "since" in line else "at"] <= end
            ]

        def cut(sender: str, hearer: str) -> bool:
            lines = states("host", self._run.mesh.host(sender))
            return bool(lines) and all([sender, hearer] in line["wires"] for line in lines)

        return (
            all(line["what"] == "down" for line in states("node", receiver))
            or all(cut(uplink, receiver) for uplink in UPLINKS[receiver])
            or all(cut(receiver, uplink) for uplink in UPLINKS[receiver])
        )

    def killed(self, receiver: str, start: float, end: float) -> bool:
        downs = (line for line in only(self._changes, "down") if line["node"] == receiver)
        kills = (line for line in downs if line["how"] not in ("pause", "backup"))
        return any(start <= line["until"] and line["at"] <= end for line in kills)


def addressed(run: Run) -> Iterator[str]:
    """Only its addressees get a batch, and only others pass it over."""
    addressees = _addressees(run)
    for receiver, number in _noted(run, "batch"):
        if receiver not in addressees.get(number, ()):
            yield f"{receiver} got {number}, which was not for it"
    for receiver, number in sorted(_skipped(run, passed=True)):
        if receiver in addressees.get(number, ()):
            yield f"{receiver} passed over {number}, which was for it"


def never_early(run: Run) -> Iterator[str]:
    """A receiver counts only if word can have gone there and back, and a consumer once it acknowledges."""
    outages, taken = _Outages(run), _noted(run, "taking")
    for wait in _waits(run):
        at = wait.line["at"]
        for receiver in wait.confirmed:
            took = min((line["at"] for line in taken[receiver, wait.number]), default=math.inf)
            if outages.surely_away(receiver, run.offered_at[wait.number], at):
                yield f"{receiver} counted for {wait.number} at {run.when(at)}, though away since its offer"
            elif wait.line["way"] == "taken" and took > at + run.skew:
                yield f"{receiver} counted for {wait.number} at {run.when(at)}, before its consumer took it"


def never_across_a_gap(run: Run) -> Iterator[str]:
    """A skipped batch is not confirmed, unless the receiver can have had it before it went away."""
    outages, skipped = _Outages(run), _skipped(run, passed=False)
    for wait in _waits(run):
        offered = run.offered_at[wait.number]
        for receiver in (each for each in wait.confirmed if (each, wait.number) in skipped):
            if wait.line["way"] != "had" or outages.surely_away(receiver, offered, offered):
                yield f"{receiver} counted for {wait.number}, which it skipped: {wait.line}"


def replies_true(run: Run) -> Iterator[str]:
    """Each receiver that counts gives one reply: its consumer's first to that batch since it last started."""
    outages, made, held = _Outages(run), _noted(run, "replying"), _noted(run, "replied")
    for wait in (wait for wait in _waits(run) if wait.line["way"] == "replies"):
        if sorted(receiver for receiver, _, _ in wait.line["replies"]) != wait.confirmed:
            yield f"the replies to {wait.number} are not one from each of {wait.confirmed}: {wait.line}"
        at = wait.line["at"] + run.skew
        for receiver, consumer, digest in wait.line["replies"]:
            own = [line for line in made[receiver, wait.number] if line["at"] <= at]
            if consumer != CONSUMER or digest not in (line["hash"] for line in own):
                yield f"{receiver} never gave the reply to {wait.number} that its publisher got"
            elif digest != own[0]["hash"]:
                stood = own[0]["hash"] in (line["hash"] for line in held[receiver, wait.number])
                if stood and not outages.killed(receiver, own[0]["at"], at):
                    yield f"a later reply to {wait.number} displaced the first at {receiver}"


def confirmed_at_last(run: Run) -> Iterator[str]:
    """Once the faults are over, every receiver confirms a command in every way."""
    whole = {(wait.number, wait.line["way"]) for wait in _waits(run) if wait.confirmed == sorted(UPLINKS)}
    for stream in run.mesh.streams:
        last = max((number for number in run.acked_at if number[0] == stream.name), default=None)
        for way in (way for way in WAYS if (last, way) not in whole):
            yield f"the last command of {stream.name} was not confirmed by all as `{way}`"
