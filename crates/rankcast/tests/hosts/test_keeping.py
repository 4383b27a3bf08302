"""Batches that have outlived `retention_s`, which a log keeps by default."""

import json
import tomllib

from grid import Grid, eventually


def read(grid: Grid, start: str, *flags: str, seconds: int = 60) -> list[str]:
    """The causes of the gaps, and the numbers of the batches, up to the first batch."""
    words = [
        "subscribe",
        "receiver-1",
        "--from",
        start,
        "--stale",
        "--count",
        "1",
        "--format",
        "json",
        *flags,
    ]
    events = map(json.loads, grid.run(*words, under=["timeout", str(seconds)]).stdout.splitlines())
    return [str(it.get("cause", it.get("seq"))) for it in events if it["event"] in ("gap", "batch")]


def test_a_complete_subscriber_gets_what_a_timely_one_skips(grid: Grid) -> None:
    grid.init("--relays", "1")
    grid.edit("retention_s = 45", "retention_s = 35")
    grid.sign()
    grid.start()
    grid.publish("first", "second")
    stream = tomllib.loads((grid / "topology.toml").read_text())["deployment"] + "/north"
    assert grid.first("receiver-1") == "first"
    eventually("the retention time", lambda: read(grid, f"{stream}/1", "--timely", seconds=3) == ["expired"])
    grid.publish("third")
    assert read(grid, "oldest", "--timely") == ["3"]
    assert read(grid, "oldest") == ["1"]
    assert read(grid, f"{stream}/2") == ["unvouched", "2"]
    assert not grid.events("receiver-1", "expired")
