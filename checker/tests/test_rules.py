"""Each rule passes a clean record, and catches one that was doctored to break it."""

import itertools
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest

from outside import judge, operating, schedule
from outside.conditions import Conditions
from outside.mesh import CORES, MONITORS, UPLINKS, Mesh
from outside.records import Journal, Line, only, read
from outside.run import Run
from outside.states import falls_silent

MESH = Mesh(seed=1, duration=100, rate=1, hosts=["198.51.100.1"])
SEQS = range(1, 100)


def line(at: float, what: str, **fields: object) -> Line:
    """Unless the fields say otherwise, it took no time."""
    kinds: dict[str, Line] = {"down": {"until": at}, "nap": {}, "asked": {"recorder": "reader"}}
    return {"at": at, "what": what, **kinds.get(what, {"since": at}), **fields}


def batch(stream: str, seq: int) -> Line:
    sent = {"publisher": "bulk", "request": seq, "hash": f"{stream}{seq}", "valid_for": 2}
    return line(seq + 0.02, "batch", stream=stream, seq=seq, age=0.03, stale=False, **sent)


def call(request: int) -> Line:
    return {"request": request, "called": request, "returned": request}


def clean() -> Run:
    """Batch n of each stream is sent at second n. `edge-1` lies within t, and `edge-2` above it."""
    log = [line(-5, "begin", zero=0), *(line(-5, "up", node=node) for node in MESH.roles), line(140, "end")]
    publishers, streams = {}, [stream.name for stream in MESH.streams]
    for name in streams:
        offers = [line(seq, "offer", request=seq, hash=f"{name}{seq}", size=9, valid_for=2) for seq in SEQS]
        acks = [line(seq + 0.01, "ack", **call(seq), seq=seq, hash=f"{name}{seq}") for seq in SEQS]
        publishers[f"{name}.bulk"] = [*offers, *acks, line(100, "done")]
    subscribers = {
        receiver: [
            line(-5, "asked", receiver=receiver, start="oldest", lasting=True),
            *(line(-4, "begin", stream=name, next=1) for name in streams),
            *(line(-4, "state", stream=name, state="LIVE") for name in streams),
            *(batch(name, seq) for seq in SEQS for name in streams),
        ]
        for receiver in UPLINKS
    }
    events: dict[str, list[Line]] = {node: [] for node in MESH.roles}
    events["sub-2"].append(line(3, "refused", event={"stream": "north", "seq": 3}))
    for monitor in MONITORS:
        events[monitor].append(line(26, "named", event={"relay": "edge-1", "proof": "proof-edge-1"}))
        events[monitor].append(line(26, "entry_links", event={"links": ["edge-1--sub-1"]}))
        log.append(line(139, "status", node=monitor, named=[{"relay": "edge-1", "proof": "p"}], suspected=[]))
        log.append(line(139, "proof", node=monitor, file="proof-edge-1", holds=True, said="edge-1"))
        log.append(line(139, "progress", node=monitor, by=list(UPLINKS), holds=True, said=""))
    confessions = {
        relay: [
            {"at": 2 + seq, "stream": "north", "seq": seq, "to": [victim], "links": [f"{relay}--{victim}"]}
            for seq in range(1, 30)
        ]
        for relay, victim in [("edge-1", "sub-1"), ("edge-2", "sub-2")]
    }
    return Run(MESH, log, publishers, subscribers, events, confessions, {})


def delivery(run: Run, seq: int) -> Line:
    return next(each for each in only(run.subscribers["sub-5"], "batch") if each["seq"] == seq)


def expire(run: Run, seq: int, at: float) -> None:
    delivery(run, seq).update(line(at, "gap", first=seq, next=seq + 1, cause="EXPIRED"))


def expire_in_an_outage(run: Run, back_at: float) -> None:
    run.log += [line(9, "down", node="sub-5", how="pause"), line(back_at, "up", node="sub-5")]
    expire(run, 10, at=50)


def swap_requests(run: Run) -> None:
    for ack in only(run.publishers["north.bulk"], "ack"):
        ack["seq"] = {5: 6, 6: 5}.get(ack["seq"], ack["seq"])


def join(run: Run, start: str, first: int) -> None:
    run.subscribers["late"] = [
        line(50.5, "asked", start=start, lasting=False),
        line(50.6, "begin", stream="north", next=first),
    ]


def cut(run: Run, sender: str, hearer: str, until: float = 56) -> None:
    run.log += [line(50, "cuts", host=0, wires=[[sender, hearer]]), line(until, "cuts", host=0, wires=[])]


def tell_subscriber(run: Run, *lines: Line) -> None:
    run.subscribers["sub-1"] = sorted([*run.subscribers["sub-1"], *lines], key=lambda each: each["at"])


def states(at: float, state: str) -> list[Line]:
    return [line(at, "state", stream=stream.name, state=state) for stream in MESH.streams]


def cut_off(run: Run, state: str, told_at: float) -> None:
    cut(run, "edge-1", "sub-1", until=58)
    tell_subscriber(run, *states(told_at, state))


def wait_for_silence(run: Run, told_at: float) -> None:
    """Each subscriber has read all that was sent by second 50, and blocks until it is told."""
    first, second = states(told_at, "SILENT")
    for receiver, lines in run.subscribers.items():
        before, after = ([each for each in lines if a < each["at"] < b] for a, b in [(-9, 50.1), (60, 999)])
        run.subscribers[receiver] = [*before, first | {"since": 50.1}, second, *states(59, "LIVE"), *after]


def wait_through_a_cut(run: Run, told_at: float) -> None:
    cut(run, "edge-1", "sub-1", until=58)
    wait_for_silence(run, told_at)


def stop(run: Run, node: str, how: str, at: float, back_at: float = 58) -> None:
    run.log += [line(at, "down", node=node, how=how), line(back_at, "up", node=node)]


def lose_source(run: Run, told_at: float) -> None:
    """Its standby runs on."""
    stop(run, "north-a", "intact", at=50)
    wait_for_silence(run, told_at)


def stall_receiver_too(run: Run, told_at: float) -> None:
    lose_source(run, told_at)
    stop(run, "sub-1", "pause", at=53.3)


def cut_off_while_paused(run: Run) -> None:
    """Its uplink gave it up long before the cut, so it wakes to nothing recent."""
    stop(run, "sub-1", "pause", at=40, back_at=50.05)
    wait_through_a_cut(run, told_at=53.7)
    tell_subscriber(run, *states(43, "SILENT"), *states(50.08, "LIVE"))


def hang_until_a_power_cut(run: Run) -> None:
    wait_through_a_cut(run, told_at=53.7)
    stop(run, "sub-1", "power", at=56, back_at=57)
    run.subscribers["sub-1"] = [each for each in run.subscribers["sub-1"] if each["at"] != 53.7]
    tell_subscriber(run, line(57, "asked", receiver="sub-1", start="oldest", lasting=True))


def starve(run: Run, since: float, at: float) -> None:
    run.starved["reader"] = [line(at, "starved", since=since, seconds=at - since)]


def starve_and_mislead(run: Run) -> None:
    cut(run, "edge-1", "sub-1")
    starve(run, 50, 60)


def starve_and_understate(run: Run) -> None:
    delivery(run, 5).update(since=5.05, at=6)
    starve(run, 5, 6)


def fifth(run: Run, what: str) -> Line:
    return next(each for each in only(run.publishers["north.bulk"], what) if each["request"] == 5)


def call_early(run: Run, noted: float, called: float, returned: float = 5) -> None:
    """The ages of request 5 are true for a call at 4.99 s or later."""
    fifth(run, "offer").update(at=noted)
    fifth(run, "ack").update(called=called, returned=returned)


def starve_publisher(run: Run, returned: float) -> None:
    call_early(run, noted=4.5, called=4.5, returned=returned)
    run.starved["north.bulk"] = [line(5, "starved", since=4.5, seconds=0.5)]


def leave_in_doubt(run: Run) -> None:
    call_early(run, noted=4.5, called=4.5)
    fifth(run, "ack").update(what="unknown")


def offer_again(run: Run) -> None:
    run.publishers["north.bulk"].append(fifth(run, "offer") | {"at": 5})


def offer_again_when_acknowledged(run: Run) -> None:
    call_early(run, noted=4.5, called=4.5)
    offer_again(run)
    run.publishers["north.bulk"].append(fifth(run, "ack") | call(5))


def starve_for_half_the_wait(run: Run) -> None:
    """The recorder's two measures both tell of it."""
    wait_through_a_cut(run, told_at=55.5)
    starve(run, 53.5, 54.5)
    run.starved["reader"] *= 2


def nap_through_a_cut(run: Run, told_at: float) -> None:
    """It wakes at second 56, and reads a batch at 56.02."""
    cut_off(run, "SILENT", told_at)
    run.subscribers["sub-1"] = [each for each in run.subscribers["sub-1"] if not 53 < each["at"] < 56]
    tell_subscriber(run, line(53, "nap", until=56))


def stall(run: Run) -> None:
    for ack in only(run.publishers["north.bulk"], "ack"):
        ack["at"] = 60 if 50 < ack["at"] < 60 else ack["at"]


def name_late(run: Run) -> None:
    for monitor in MONITORS:
        run.events[monitor][0]["at"] = 27.1


def lie_late(run: Run, relay: str, to: str, after: float) -> None:
    """It lies in batches 61 to 85, this long after each was sent, and nobody names it."""
    lies = [
        {"at": seq + after, "stream": "north", "seq": seq, "to": [to], "links": []} for seq in range(61, 86)
    ]
    run.confessions[relay] = lies
    for monitor in MONITORS:
        run.events[monitor] = [each for each in run.events[monitor] if each["event"].get("relay") != relay]


def name(run: Run, relay: str, at: float) -> None:
    run.events["sub-4"].append(line(at, "named", event={"relay": relay}))


HONEST_LINK = {"link": "edge-4--sub-4", "ends": ["edge-4", "sub-4"]}


def report(run: Run, what: str, **event: object) -> None:
    run.events["sub-4"].append(line(50, what, event=event))


def call_a_dead_link_lossy(run: Run) -> None:
    cut(run, "core-2", "edge-3")
    event = {"link": "core-2--edge-3", "ends": ["core-2", "edge-3"], "kind": "lossy"}
    run.events["monitor-1"].append(line(51, "bad_link", event=event))


def stop_keepers(run: Run, count: int) -> None:
    for keeper in MESH.streams[1].keepers[:count]:
        stop(run, keeper, "pause", at=50.5, back_at=51.5)


def outgrow_disk(run: Run) -> None:
    stop(run, "north-a", "intact", at=58, back_at=59)
    run.log.append(line(60, "disk", node="north-k1", bytes=3_504_801))


def outgrow_what_was_written(run: Run) -> None:
    run.log.append(line(60, "disk", node="south-k1", bytes=17_000_000))


def hang_in_a_log_that_keeps(run: Run) -> None:
    lines = run.subscribers["sub-5"]
    run.subscribers["sub-5.slow"] = [it for it in lines if it.get("stream") != "south" or it["at"] < 80]


def find_damage(run: Run, *outages: str) -> None:
    for at, how in enumerate(outages, 40):
        stop(run, "north-k1", how, at, back_at=at + 0.5)
    run.events["north-k1"].append(line(50, "alarm", event={"kind": "disk_damaged"}))


def impose(run: Run, conditions: Conditions) -> None:
    run.mesh = replace(MESH, conditions=conditions)


def tell_publisher(run: Run, what: str, **fields: object) -> None:
    run.publishers["north.bulk"].append(line(100, what, **fields))


def deliver_unsent(run: Run) -> None:
    tell_publisher(run, "not_sent", request=5, hash="withdrawn")
    delivery(run, 5).update(hash="withdrawn")


DOCTORED: list[tuple[str, Callable[[Run], object]]] = [
    ("exact", lambda run: delivery(run, 5).update(hash="other")),
    ("exact", lambda run: delivery(run, 5).update(valid_for=None)),
    ("one_number", lambda run: delivery(run, 6).update(request=5, hash="north5")),
    ("send_order", swap_requests),
    ("in_order", lambda run: run.subscribers["sub-5"].remove(delivery(run, 5))),
    ("in_order", lambda run: run.subscribers["sub-5"].append(line(59, "unvouched", stream="north"))),
    ("in_order", lambda run: run.subscribers["sub-5"].append(delivery(run, 99))),
    ("not_sent", deliver_unsent),
    ("remembered", lambda run: tell_publisher(run, "opened", last_request=98)),
    ("early_expiry", lambda run: expire(run, 10, at=44)),
    ("recoverable", lambda run: expire(run, 10, at=50)),
    ("recoverable", lambda run: expire_in_an_outage(run, back_at=39.9)),
    ("recoverable", lambda run: run.subscribers["sub-5"].pop()),
    ("starts", lambda run: join(run, "oldest", 22)),
    ("starts", lambda run: join(run, "now", 49)),
    ("starts", lambda run: join(run, "now", 53)),
    ("true_age", lambda run: delivery(run, 5).update(at=5.3)),
    ("true_age", starve_and_understate),
    ("true_age", lambda run: call_early(run, noted=4.5, called=4.5)),
    ("true_age", lambda run: call_early(run, noted=4.983, called=4.9899)),
    ("true_age", lambda run: starve_publisher(run, returned=4.501)),
    ("true_age", leave_in_doubt),
    ("true_age", offer_again_when_acknowledged),
    ("true_age", lambda run: delivery(run, 5).update(age=None)),
    ("falls_silent", lambda run: cut(run, "edge-1", "sub-1")),
    ("falls_silent", lambda run: cut(run, "sub-1", "edge-1", until=58)),
    ("falls_silent", lambda run: cut_off(run, "BEHIND", told_at=52)),
    ("falls_silent", lambda run: cut_off(run, "SILENT", told_at=54.6)),
    ("falls_silent", lambda run: nap_through_a_cut(run, told_at=56.03)),
    ("falls_silent", lambda run: wait_through_a_cut(run, told_at=53.76)),
    ("falls_silent", lambda run: lose_source(run, told_at=53.76)),
    ("falls_silent", lambda run: stall_receiver_too(run, told_at=53.76)),
    ("falls_silent", cut_off_while_paused),
    ("falls_silent", hang_until_a_power_cut),
    ("falls_silent", starve_and_mislead),
    ("falls_silent", starve_for_half_the_wait),
    ("live_is_current", lambda run: delivery(run, 5).update(at=10.6, age=6, stale=True)),
    ("live_again", lambda run: tell_subscriber(run, *states(99, "BEHIND"))),
    ("goes_on", stall),
    ("goes_on", lambda run: run.publishers["south.bulk"][-2].update(at=110)),
    ("goes_on", lambda run: run.publishers["south.bulk"].pop()),
    ("no_failure", lambda run: run.log.append(line(5, "crashed", node="core-1", status=101))),
    ("no_failure", lambda run: tell_publisher(run, "failed", reason="refused")),
    ("honest_never_named", lambda run: name(run, "edge-3", 50)),
    ("honest_never_named", lambda run: name(run, "edge-1", 0.5)),
    ("honest_never_named", lambda run: next(only(run.log, "status"))["named"].append({"relay": "core-2"})),
    ("monitors_name_on_proof", lambda run: run.events[MONITORS[0]][0]["event"].update(proof=None)),
    ("monitors_name_on_proof", lambda run: next(only(run.log, "status"))["named"][0].update(proof=None)),
    ("suspects_only_liars", lambda run: report(run, "suspected", **HONEST_LINK)),
    ("suspects_only_liars", lambda run: next(only(run.log, "status"))["suspected"].append(HONEST_LINK)),
    ("named_in_time", name_late),
    ("named_in_time", lambda run: lie_late(run, "edge-1", "sub-1", after=7)),
    ("named_in_time", lambda run: lie_late(run, "core-1", "edge-3", after=1)),
    ("named_in_time", lambda run: run.events.update({monitor: [] for monitor in MONITORS})),
    ("proofs_hold", lambda run: next(only(run.log, "proof")).update(holds=False)),
    ("proofs_hold", lambda run: run.log.remove(next(only(run.log, "proof")))),
    ("refusals_reported", lambda run: run.events["sub-2"].clear()),
    ("cuts_reported", lambda run: cut(run, "core-2", "edge-3")),
    ("cuts_reported", call_a_dead_link_lossy),
    ("needs_majority", lambda run: stop_keepers(run, 3)),
    ("headers_hold", lambda run: run.log.append(line(139, "verified", file="a", holds=False))),
    (
        "headers_hold",
        lambda run: run.log.append(line(139, "verified", file="a", holds=True, altered_holds=True)),
    ),
    ("decoded_within_t", lambda run: report(run, "refused", stream="north", seq=9)),
    (
        "decoded_within_t",
        lambda run: run.log.append(line(4, "counters", node="sub-1", counters={"repaired": 20})),
    ),
    ("conditions_reported", lambda run: impose(run, Conditions(loss=0.02))),
    ("conditions_reported", lambda run: impose(run, Conditions(damaged=0.01))),
    ("conditions_reported", lambda run: impose(run, Conditions(flipped=0.005))),
    (
        "links_blamed_truly",
        lambda run: report(run, "bad_link", ends=["edge-4", "sub-4"], kind="false_packets"),
    ),
    ("links_blamed_truly", lambda run: report(run, "bad_link", ends=["edge-2", "sub-4"], kind="corrupting")),
    ("entry_links_true", lambda run: report(run, "entry_links", links=["edge-4--sub-4"])),
    ("entry_links_true", lambda run: [run.events[monitor].pop() for monitor in MONITORS]),
    ("alarms_true", lambda run: report(run, "alarm", kind="log_diverged")),
    ("alarms_true", lambda run: find_damage(run, "backup", "power")),
    ("alarms_true", lambda run: find_damage(run, "power", "backup", "old")),
    ("alarms_true", lambda run: find_damage(run, "backup", "old", "empty", "power")),
    ("expiry_reported", lambda run: expire(run, 10, at=50)),
    ("memory_bounded", lambda run: run.log.append(line(60, "memory", node="sub-1", bytes=910_000_000))),
    ("alarms_raised", lambda run: cut(run, "edge-1", "sub-1", until=59)),
    ("progress_holds", lambda run: next(only(run.log, "progress")).update(holds=False)),
    ("progress_holds", lambda run: next(only(run.log, "progress"))["by"].pop()),
    ("disk_bounded", outgrow_disk),
    ("disk_bounded", outgrow_what_was_written),
    ("recoverable", hang_in_a_log_that_keeps),
    ("exercised", lambda run: run.confessions.clear()),
    ("exercised", lambda run: setattr(run, "mesh", replace(MESH, turns=True))),
    ("exercised", lambda run: impose(run, Conditions(delay_ms=1))),
]


def test_a_clean_record_passes() -> None:
    assert judge.breaches(clean()) == {}


@pytest.mark.parametrize(("rule", "doctor"), DOCTORED)
def test_a_doctored_record_breaks_its_rule(rule: str, doctor: Callable[[Run], object]) -> None:
    run = clean()
    doctor(run)
    assert rule in judge.breaches(run)


def test_every_rule_has_a_doctored_record() -> None:
    assert {rule for rule, _ in DOCTORED} == {rule.__name__ for rule in judge.RULES}


def test_an_outage_through_all_30_seconds_excuses_a_notice() -> None:
    run = clean()
    expire_in_an_outage(run, back_at=40.1)
    assert "recoverable" not in judge.breaches(run)


def test_a_lie_to_a_relay_that_is_done_with_the_batch_spoils_nothing() -> None:
    run = clean()
    lie_late(run, "core-1", "edge-3", after=1.1)
    assert "named_in_time" not in judge.breaches(run)


def test_a_lie_to_a_relay_counts_while_one_of_its_receivers_lacks_the_batch() -> None:
    run = clean()
    lie_late(run, "core-1", "edge-3", after=7)
    for each in only(run.subscribers["sub-5"], "batch"):
        each["at"] += 8
    assert "named_in_time" in judge.breaches(run)


@pytest.mark.parametrize(
    ("at", "ended", "breaks"), [(90.01, True, False), (90.01, False, True), (90.11, True, True)]
)
def test_lies_on_a_session_that_has_ended_spoil_nothing(at: float, ended: bool, breaks: bool) -> None:
    run = clean()
    lie_late(run, "edge-1", "sub-1", after=0)
    for lie in run.confessions["edge-1"]:
        lie["at"] = at
    stop(run, "edge-1", "pause", at=89, back_at=90)
    event = {"link": "edge-1--sub-1", "ends": ["edge-1", "sub-1"], "kind": "down"}
    run.events["sub-1"] += [line(89.3, "bad_link", event=event)] * ended
    assert ("named_in_time" in judge.breaches(run)) == breaks


def starve_uplinks(run: Run, ran: float, idle: float) -> None:
    times = {"ran": ran, "waited": 0.9, "idle": idle}
    for second, node in itertools.product(range(100), UPLINKS["sub-5"]):
        run.log.append(line(second + 1, "processor", node=node, since=second, **times))


@pytest.mark.parametrize(("ran", "idle", "breaks"), [(0.004, 0, False), (0.05, 0, True), (0.004, 0.1, True)])
def test_only_a_measured_lack_of_processors_excuses_a_loss(ran: float, idle: float, breaks: bool) -> None:
    run = clean()
    expire(run, 10, at=50)
    starve_uplinks(run, ran, idle)
    assert ("recoverable" in judge.breaches(run)) == breaks


@pytest.mark.parametrize(
    ("counter", "idle", "breaks"), [("repaired", 2, True), ("repaired", 0, False), ("short", 0, True)]
)
def test_only_a_lack_of_processors_excuses_fetching(counter: str, idle: float, breaks: bool) -> None:
    run = clean()
    run.log.append(line(0.5, "processor", node="sub-1", since=-0.5, ran=0.1, waited=0, idle=4))
    run.log.append(line(3, "processor", node="sub-1", since=2, ran=0.1, waited=1, idle=idle))
    run.log.append(line(4, "counters", node="sub-1", counters={"fell_behind": 1, counter: 20}))
    assert ("decoded_within_t" in judge.breaches(run)) == breaks


def test_a_majority_of_keepers_is_enough() -> None:
    run = clean()
    stop_keepers(run, 2)
    assert "needs_majority" not in judge.breaches(run)


@pytest.mark.parametrize("outages", [("backup", "old", "power"), ("backup", "power", "old")])
def test_a_power_cut_may_damage_a_copied_log(outages: tuple[str, ...]) -> None:
    run = clean()
    find_damage(run, *outages)
    assert "alarms_true" not in judge.breaches(run)


def test_a_reader_that_naps_may_be_told_as_it_wakes() -> None:
    run = clean()
    nap_through_a_cut(run, told_at=56.01)
    assert "falls_silent" not in judge.breaches(run)


def test_a_starved_recorder_may_note_an_age_late() -> None:
    run = clean()
    delivery(run, 5).update(at=6)
    starve(run, 5.1, 6)
    assert "true_age" not in judge.breaches(run)


def test_a_starved_publisher_may_call_late() -> None:
    run = clean()
    starve_publisher(run, returned=5)
    assert "true_age" not in judge.breaches(run)


def test_an_age_runs_from_the_call_and_not_from_the_note_of_it() -> None:
    run = clean()
    call_early(run, noted=4.983, called=4.9901)
    assert "true_age" not in judge.breaches(run)


def test_a_batch_in_doubt_may_be_from_a_later_call() -> None:
    run = clean()
    leave_in_doubt(run)
    offer_again(run)
    assert "true_age" not in judge.breaches(run)


def test_the_memory_limit_is_the_manuals() -> None:
    manual = Path(__file__).parents[2].joinpath("docs/promises.md").read_text()
    assert f" {operating.MEMORY // 2**20:,} MiB together" in manual


def test_a_starved_recorder_may_note_silence_late() -> None:
    run = clean()
    wait_through_a_cut(run, told_at=56)
    starve(run, 53.5, 56)
    assert "falls_silent" not in judge.breaches(run)


@pytest.mark.parametrize(
    ("automatic", "taken_at", "breaks"), [(True, 50.2, False), (True, 57, True), (False, 50.2, True)]
)
def test_a_standby_is_heard_once_it_has_taken_over_by_itself(
    automatic: bool, taken_at: float, breaks: bool
) -> None:
    run = replace(clean(), mesh=replace(MESH, commands=automatic))
    lose_source(run, told_at=56)
    run.events["north-b"] = [line(taken_at, "takeover", event={"source": "north-b"})]
    assert any(falls_silent(run)) == breaks


def test_silence_may_take_all_of_its_time() -> None:
    for doctor in wait_through_a_cut, lose_source, stall_receiver_too:
        run = clean()
        doctor(run, 53.7)
        assert "falls_silent" not in judge.breaches(run)


@pytest.mark.parametrize("paused", ["sub-1", "edge-1"])
@pytest.mark.parametrize(("told_at", "breaks"), [(53.7, False), (53.76, True)])
def test_a_heartbeat_in_a_socket_counts_from_its_signing(paused: str, told_at: float, breaks: bool) -> None:
    run = clean()
    stop(run, paused, "pause", at=48, back_at=51)
    lose_source(run, told_at)
    assert any(each.startswith("sub-1") for each in judge.breaches(run).get("falls_silent", [])) == breaks


@pytest.mark.parametrize(("told_at", "breaks"), [(53.7, False), (53.76, True)])
def test_a_relay_may_bring_back_a_heartbeat(told_at: float, breaks: bool) -> None:
    """It hears the source until 50, and is joined to its receiver again only once it does not."""
    run = clean()
    run.log.append(line(48, "cuts", host=0, wires=[["edge-1", "sub-1"]]))
    run.log.append(line(50, "cuts", host=0, wires=[[core, "edge-1"] for core in CORES]))
    run.log.append(line(58, "cuts", host=0, wires=[]))
    wait_for_silence(run, told_at)
    assert ("falls_silent" in judge.breaches(run)) == breaks


@pytest.mark.parametrize(
    ("kind", "victim_at", "monitor_at", "breaks"),
    [
        ("false-bytes", 3, 26, False),
        ("false-bytes", 3, 28, True),
        ("false-bytes", 28, 3, True),
        ("error", 3, 3, True),
    ],
)
def test_only_a_lie_that_leaves_no_proof_may_be_suspected_instead_of_named(
    kind: str, victim_at: float, monitor_at: float, breaks: bool
) -> None:
    run = clean()
    run.lies[0] = replace(run.lies[0], kind=kind)
    run.events["sub-1"].append(line(victim_at, "named", event={"relay": "edge-1"}))
    event = {"link": "edge-1--sub-1", "ends": ["edge-1", "sub-1"]}
    for monitor in MONITORS:
        run.events[monitor][0] = line(monitor_at, "suspected", event=event)
    assert ("named_in_time" in judge.breaches(run)) == breaks


def test_a_default_run_hits_every_role_in_every_way() -> None:
    meshes = [Mesh(seed, 90, 100, MESH.hosts) for seed in range(1, 7)]
    hits = {(mesh.roles[fault.node], fault.kind) for mesh in meshes for fault in schedule.faults(mesh)}
    assert hits >= {
        (role, kind) for role in MESH.roles.values() for kind in (*schedule.KILLS, "pause", "cut")
    }


@pytest.mark.parametrize("seed", range(1, 7))
def test_one_stream_always_has_its_writer(seed: int) -> None:
    mesh = Mesh(seed, 90, 100, MESH.hosts)
    hit = {fault.node for fault in schedule.faults(mesh)}
    assert sum(hit.isdisjoint(stream.sources) for stream in mesh.streams) == 1


def test_a_line_that_is_still_being_written_is_left_out(tmp_path: Path) -> None:
    path = tmp_path / "journal.jsonl"
    Journal(path).add("whole")
    path.write_text(path.read_text() + '{"what": "ha')
    assert [each["what"] for each in read(path)] == ["whole"]
