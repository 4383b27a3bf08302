"""Batches that have outlived `retention_s`, which a log keeps by default."""

import json
import shutil
import time
import tomllib

from grid import LOG, Grid, eventually, sh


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


def cut_off_from_the_log(grid: Grid, keeper: str) -> None:
    nodes = tomllib.loads((grid / "topology.toml").read_text())["node"]
    port = {node["name"]: node["address"].split(":")[1] for node in nodes}
    sh("ip rule add pref 100 lookup local", "ip rule del pref 0")
    for name in [*LOG, "standby-1"]:
        sh(f"ip rule add pref 10 ipproto udp sport {port[keeper]} dport {port[name]} blackhole")


def test_an_order_does_without_a_keeper_that_the_writer_cannot_reach(grid: Grid) -> None:
    grid.init()
    grid.start()
    grid.publish("first")
    grid.kill(*LOG, "standby-1")
    cut_off_from_the_log(grid, "keeper-3")
    grid.start()
    eventually(
        "the far keeper", lambda: list(grid.shown("keeper-3").get("log", {}).get("runs", [])) == ["keeper-3"]
    )
    assert "has begun" in grid.ok("log", "restart", "north", "--yes", "--wait", "30s", "--writer", "source-1")
    grid.publish("second")
    assert grid.first("receiver-1") == "first"


def test_no_order_through_a_source_gives_up_what_a_running_keeper_holds(grid: Grid) -> None:
    grid.init()
    grid.start()
    grid.publish("first")
    grid.kill("keeper-1")
    grid.publish("second")
    grid.kill(*grid.nodes)
    shutil.rmtree(grid / "keeper-2" / "data")
    cut_off_from_the_log(grid, "keeper-3")
    grid.start()
    eventually("the others", lambda: len(grid.shown("source-1").get("log", {}).get("runs", [])) == 2)
    order = grid.run("log", "restart", "north", "--yes", "--wait", "0s", "--via", "source-1")
    assert order.returncode and "keeper-3 may be running" in order.stderr, order.stdout
    grid.kill("keeper-3")
    restart = ["log", "restart", "north", "--yes", "--wait", "30s", "--via", "source-1"]
    assert "--give-up north" in grid.run(*restart).stderr
    assert "has begun" in grid.ok(*restart, "--give-up", "north")


def test_no_order_through_a_source_gives_up_a_keeper_whose_links_have_flapped(grid: Grid) -> None:
    grid.init()
    grid.start()
    grid.publish("first")
    grid.kill(*LOG, "standby-1")
    cut_off_from_the_log(grid, "keeper-3")
    grid.start()
    # Each failure doubles the time for which relays report the link as down.
    for _ in range(7):
        grid.kill("keeper-3")
        time.sleep(1.5)
        grid.start()
        time.sleep(1)
    order = grid.run("log", "restart", "north", "--yes", "--wait", "0s", "--via", "source-1")
    assert "keeper-3 may be running" in order.stderr, order.stdout + order.stderr


def test_a_site_that_is_installed_again_out_of_the_relays_reach_uses_no_number_twice(grid: Grid) -> None:
    site = [*LOG, "standby-1"]
    grid.init()
    for name in site:
        shutil.copytree(grid / name, grid / "installed" / name)
    grid.start()
    grid.publish("first")
    grid.kill(*grid.nodes)
    for name in site:
        shutil.rmtree(grid / name)
        shutil.move(grid / "installed" / name, grid / name)
    grid.start(*site)
    (grid / "batch").write_text("second")
    sent = grid.run("publish", "source-1", "--timeout", "10s", str(grid / "batch"))
    assert sent.returncode, f"it acknowledged number {sent.stdout}"
    assert "relay" in sent.stderr, sent.stderr


def test_a_new_deployment_waits_for_a_relay_and_then_begins_at_the_first_number(grid: Grid) -> None:
    grid.init()
    grid.start(*LOG)
    (grid / "batch").write_text("first")
    sent = grid.run("publish", "source-1", "--timeout", "8s", str(grid / "batch"))
    assert sent.returncode and "relay" in sent.stderr, sent.stdout + sent.stderr
    grid.start("relay-1")
    sent = grid.run("publish", "source-1", "--timeout", "20s", str(grid / "batch"))
    assert not sent.returncode and sent.stdout == "committed 1\n", sent.stdout + sent.stderr
