"""Each rule on commands passes a clean record, and catches one that was doctored to break it."""

from collections.abc import Callable
from dataclasses import replace

import pytest
from test_rules import MESH, SEQS, clean, line

from outside import judge
from outside.commanding import CONSUMER, WAYS
from outside.mesh import UPLINKS
from outside.records import Line, only
from outside.run import Run

UNDOCTORED = {"recoverable", "expiry_reported", "live_is_current", "falls_silent", "cuts_reported"}
"""These records get gaps and cuts without the events and states that would come with them."""


def wait(run: Run, way: str, at: float = 11, **fields: object) -> None:
    """By default `sub-1` confirms the tenth batch."""
    usual = line(at, "waited", request=10, who=["sub-1"], way=way, lacking=[], replies=[])
    run.publishers["north.bulk"].append(usual | fields)


def commanded() -> Run:
    run = replace(clean(), mesh=replace(MESH, commands=True))
    run.log.append(line(-5, "cuts", host=0, wires=[]))
    for receiver, lines in run.subscribers.items():
        for got in [*only(lines, "batch")]:
            own = {"stream": got["stream"], "seq": got["seq"], "hash": f"{receiver} {got['seq']}"}
            lines += [line(got["at"] + 0.1, what, **own) for what in ("replying", "replied", "taking")]
    replies = [[receiver, CONSUMER, f"{receiver} {SEQS[-1]}"] for receiver in UPLINKS]
    last = line(100, "waited", request=SEQS[-1], who=["all"], lacking=[], replies=replies)
    for lines in run.publishers.values():
        lines += [last | {"way": way} for way in WAYS]
        for offer in only(lines, "offer"):
            offer["to"] = None
    return run


def tenth(lines: list[Line], what: str) -> Line:
    return next(each for each in only(lines, what) if each["request"] == 10)


def skip(run: Run, cause: str) -> None:
    tenth(run.subscribers["sub-1"], "batch").update(line(50, "gap", first=10, next=11, cause=cause))


def address(run: Run, *names: str) -> None:
    tenth(run.publishers["north.bulk"], "offer")["to"] = list(names)


def pause(run: Run, start: float = 9, end: float = 49, how: str = "pause") -> None:
    run.log += [line(start, "down", node="sub-1", how=how), line(end, "up", node="sub-1")]


def cut(run: Run, *wire: str) -> None:
    run.log += [line(9, "cuts", host=0, wires=[list(wire)]), line(12, "cuts", host=0, wires=[])]


def answer(run: Run, *digests: str, at: float = 11, consumer: str = CONSUMER) -> None:
    wait(run, "replies", at, replies=[["sub-1", consumer, digest] for digest in digests])


def reply_again(run: Run) -> None:
    run.subscribers["sub-1"].append(line(10.5, "replying", stream="north", seq=10, hash="second"))
    answer(run, "second")


def had(run: Run) -> None:
    wait(run, "had")


def expire(run: Run) -> None:
    skip(run, "EXPIRED")


CASES: list[tuple[str | None, list[Callable[[Run], None]]]] = [
    (None, []),
    ("addressed", [lambda run: address(run, "even")]),
    ("addressed", [lambda run: skip(run, "PASSED")]),
    (None, [lambda run: address(run, "even", "twice-fed"), lambda run: skip(run, "PASSED")]),
    ("never_early", [lambda run: wait(run, "taken", 10.1)]),
    (None, [lambda run: wait(run, "taken")]),
    ("never_early", [pause, had]),
    (None, [pause, lambda run: wait(run, "had", lacking=["sub-1"])]),
    (None, [lambda run: pause(run, start=10.5), had]),
    (None, [lambda run: pause(run, end=10.5), had]),
    ("never_early", [lambda run: cut(run, "edge-1", "sub-1"), had]),
    ("never_early", [lambda run: cut(run, "sub-1", "edge-1"), had]),
    (None, [lambda run: cut(run, "edge-1", "sub-3"), lambda run: wait(run, "had", who=["sub-3"])]),
    ("never_across_a_gap", [expire, lambda run: wait(run, "taken", 60)]),
    ("never_across_a_gap", [expire, pause, lambda run: wait(run, "had", 60)]),
    (None, [expire, lambda run: pause(run, start=10.5), had]),
    (None, [lambda run: answer(run, "sub-1 10")]),
    ("replies_true", [answer]),
    ("replies_true", [lambda run: answer(run, "sub-1 9")]),
    ("replies_true", [lambda run: answer(run, "sub-2 10")]),
    ("replies_true", [lambda run: answer(run, "sub-1 10", "sub-1 10")]),
    ("replies_true", [lambda run: answer(run, "sub-1 10", at=10.1)]),
    ("replies_true", [lambda run: answer(run, "sub-1 10", consumer="other")]),
    ("replies_true", [reply_again]),
    (None, [lambda run: pause(run, 10.2, 10.3, "intact"), reply_again]),
    ("confirmed_at_last", [lambda run: run.publishers["north.bulk"][-2].update(lacking=["sub-4"])]),
]


@pytest.mark.parametrize(("rule", "steps"), CASES)
def test_a_doctored_record_breaks_only_its_rule(rule: str | None, steps: list[Callable[[Run], None]]) -> None:
    run = commanded()
    for step in steps:
        step(run)
    assert [name for name in judge.breaches(run) if name not in UNDOCTORED] == ([rule] if rule else [])


def test_every_rule_has_a_doctored_record() -> None:
    own = {rule.__name__ for rule in judge.COMMAND_RULES if rule not in judge.RULES}
    assert {rule for rule, _ in CASES if rule} == own
