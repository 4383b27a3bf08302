"""Applies every rule to a run, and says what the run amounted to."""

from collections import Counter
from collections.abc import Callable, Iterator

from . import delivery, links, naming, operating, receipts, recovery, states
from .mesh import UPLINKS
from .records import Line, only
from .run import Run


def exercised(run: Run) -> Iterator[str]:
    """A run that did not do what it set out to do proves nothing."""
    if len([*only(run.log, "end")]) < len(run.mesh.hosts):
        yield "a host's records are missing or unfinished"
    for stream in run.mesh.streams:
        if not any(name == stream.name for name, _ in run.acked_at):
            yield f"{stream.name} acknowledged nothing"
    if run.mesh.emulated and not any(line["packets"] for line in only(run.log, "carried")):
        yield "no packet met the link conditions"
    if run.mesh.turns and not any(line["turns"] > 1 for line in only(run.log, "planned")):
        yield "no stream needed a rota"
    if not any(run.confessions.values()):
        yield "nobody lied"


RULES: list[Callable[[Run], Iterator[str]]] = [
    delivery.exact,
    delivery.one_number,
    delivery.send_order,
    delivery.in_order,
    delivery.not_sent,
    delivery.remembered,
    delivery.needs_majority,
    delivery.headers_hold,
    delivery.early_expiry,
    recovery.recoverable,
    delivery.starts,
    delivery.true_age,
    delivery.goes_on,
    delivery.no_failure,
    states.falls_silent,
    states.live_is_current,
    states.live_again,
    naming.honest_never_named,
    naming.monitors_name_on_proof,
    naming.suspects_only_liars,
    naming.named_in_time,
    naming.proofs_hold,
    naming.refusals_reported,
    naming.decoded_within_t,
    links.cuts_reported,
    links.conditions_reported,
    links.links_blamed_truly,
    links.entry_links_true,
    operating.alarms_raised,
    operating.alarms_true,
    operating.expiry_reported,
    operating.progress_holds,
    operating.disk_bounded,
    operating.memory_bounded,
    exercised,
]
COMMAND_RULES: list[Callable[[Run], Iterator[str]]] = [
    receipts.addressed,
    receipts.never_early,
    receipts.never_across_a_gap,
    receipts.replies_true,
    receipts.confirmed_at_last,
    *RULES,
]


def breaches(run: Run) -> dict[str, list[str]]:
    rules = COMMAND_RULES if run.mesh.commands else RULES
    return {rule.__name__: found for rule in rules if (found := list(rule(run)))}


def summary(run: Run) -> Line:
    broken = breaches(run)
    log = [line for line in run.log if line["at"] < run.end]
    gaps = [gap for receiver in UPLINKS for gap in only(run.subscribers[receiver], "gap")]
    carried = [*only(log, "carried")]
    starved = [sum(wait["seconds"] for wait in waits) for waits in run.starved.values()]
    return {
        "seed": run.mesh.seed,
        "ok": not broken,
        "broken": {rule: {"count": len(found), "examples": found[:3]} for rule, found in broken.items()},
        "acknowledged": len(run.published("ack")),
        "not_sent": len(run.published("not_sent")),
        "unknown": len(run.published("unknown")),
        "delivered": len(run.batches),
        "expired": sum(gap["next"] - gap["first"] for gap in gaps if gap["cause"] != "PASSED"),
        **({"receipts": receipts.count(run)} if run.mesh.commands else {}),
        "subscriptions": len(run.subscribers),
        "outages": Counter(line["how"] for line in only(log, "down")),
        "changes_of_cuts": len([*only(log, "cuts")]) - len([*only(log, "begin")]),
        "takeovers": len([*only(log, "takeover")]),
        "packets_emulated": sum(line["packets"] for line in carried),
        "emulator_overdue_s": round(max((line["overdue"] for line in carried), default=0), 3),
        "recorder_starved_s": round(max(starved, default=0), 1),
        "headers_verified": len([*only(log, "verified")]),
        "most_memory_mb": max((line["bytes"] // 10**6 for line in only(log, "memory")), default=0),
        "lies": {relay: len(lies) for relay, lies in run.confessions.items()},
        "named_after_s": {relay: round(max(delay, 0), 2) for relay, delay in naming.delays(run).items()},
    }
