"""What operators are told, and what their commands do."""

import json
import os
import pty
import re
import shutil
import subprocess
import tomllib
from pathlib import Path

import pytest
from grid import LOG, RANKCAST, eventually, sh, within


def test_a_monitor_whose_standard_error_is_blocked_logs_events_and_stops_when_told(grid):
    grid.init("--relays", "1")
    unread, errors = os.pipe()
    grid.stack.callback(os.close, unread)
    grid.stack.callback(os.close, errors)
    grid.launch("monitor", stderr=errors)
    grid.start()
    eventually("the monitor", lambda: grid.answers("monitor") and grid.is_live("receiver-1"))
    # A description of its own, so that the monitor's still blocks.
    with Path(f"/proc/self/fd/{errors}").open("wb", buffering=0) as filler:
        os.set_blocking(filler.fileno(), False)
        while filler.write(b"x"):
            pass
    grid.kill("relay-1")
    grid.process([RANKCAST, "lab", "lie", "relay-1"])
    grid.load(20)
    eventually("the naming", lambda: grid.status()["named"])
    logged = within(10, lambda: grid.events("monitor", "named"))
    grid.nodes["monitor"].terminate()
    stopped = within(10, lambda: grid.nodes["monitor"].poll() is not None)
    assert (logged, stopped) == (True, True)


def test_one_large_batch_shuts_no_publisher_out(grid):
    grid.init(rate=10)
    grid.edit("batch_bytes = 48000", "batch_bytes = 60")
    grid.sign()
    grid.start(*LOG, "relay-1")
    grid.publish("first")
    grid.run("publish", "source-1", given="x" * 48_000)
    # It may commit or be refused, but it must end.
    done = grid.run("publish", "source-1", "--timeout", "5s", given="open breaker 7", under=["timeout", "15"])
    assert done.returncode != 124


def running(grid):
    grid.init()
    grid.start()
    grid.publish("first")
    eventually("the receivers", lambda: grid.is_live("receiver-1") and grid.is_live("receiver-2"))


def test_a_restart_of_the_log_does_not_call_its_writer_fenced(grid):
    running(grid)
    assert "fenced" not in grid.alarms("source-1")
    grid.ok("log", "restart", "north", "--yes", "--all")
    grid.publish("second")
    assert not within(3, lambda: "fenced" in grid.alarms("source-1"))


def test_a_reader_gets_past_seventeen_restarts_of_the_log(grid):
    grid.init("--relays", "1")
    grid.edit("retention_s = 45", "retention_s = 600")
    grid.sign()
    grid.start(*LOG, "relay-1", "monitor")
    for era in range(17):
        grid.publish(str(era))
        grid.ok("log", "restart", "north", "--yes", "--wait", "0s")
        eventually("the order", lambda era=era: log_has(grid, era + 3))
    grid.start("receiver-1")
    assert grid.first("receiver-1", seconds=60) == "0"
    words = ["subscribe", "receiver-1", "--from", "oldest", "--stale", "--count", "2", "--format", "lines"]
    given = grid.run(*words, under=["timeout", "10"]).stdout
    assert given.split() == ["0", "1"]


def log_has(grid, version):
    return all(json.loads(grid.ok("status", name, "--json"))["version"] == version for name in LOG)


def test_a_receiver_logs_a_void_for_batches_that_were_lost_with_the_keepers_disks(grid):
    grid.init("--relays", "1")
    grid.start(*LOG, "relay-1", "monitor")
    grid.publish("lost")
    grid.kill(*LOG, "relay-1")
    for keeper in LOG[:3]:
        shutil.rmtree(grid / keeper / "data")
    grid.start(*LOG, "relay-1")
    grid.ok("log", "restart", "north", "--yes", "--give-up", "north", "--wait", "0s")
    eventually("the order", lambda: log_has(grid, 2))
    grid.publish("next")
    grid.start("receiver-1")
    deployment = tomllib.loads((grid / "topology.toml").read_text())["deployment"]
    assert grid.first("receiver-1", seconds=60, start=f"{deployment}/north/1") == "next"
    eventually("the report", lambda: "voided" in str(grid.events("monitor", "reported")))
    assert [void["first"] for void in grid.events("receiver-1", "voided")] == [1]
    eventually("the gap", lambda: grid.shown("receiver-1")["gap"])


def test_apply_does_not_go_over_a_version_that_came_while_it_asked(grid):
    grid.init()
    grid.start("monitor")
    sh(f"cd {grid.root}", "mkdir bob", "cp -a topology.toml topology.signed history operator.key bob")
    # A version that is signed and not applied takes Bob's next one past the other's number.
    grid.edit("t = 4", "t = 3", "bob/topology.toml")
    grid.ok("topology", "sign", "bob")
    grid.edit("t = 3", "t = 2", "bob/topology.toml")
    keys, terminal = (grid.stack.enter_context(os.fdopen(end, "r+b", buffering=0)) for end in pty.openpty())
    command = [RANKCAST, "topology", "apply", "bob", "--via", "monitor", "--wait", "0s"]
    bob = grid.process(command, stdin=terminal, stderr=subprocess.PIPE)
    asked = b""
    while not asked.endswith(b"[y/N] "):
        asked += bob.stderr.read(1) or pytest.fail(asked.decode())
    grid.edit("retention_s = 45", "retention_s = 600")
    grid.ok("topology", "apply", "--yes", "--wait", "0s")
    keys.write(b"y\n")
    assert b"would undo someone's change" in bob.stderr.read()
    assert bob.wait() != 0
    assert grid.status()["version"] == 2


def test_yes_does_not_answer_for_an_operator_whether_a_thiefs_batches_are_delivered(grid):
    grid.init()
    grid.start("monitor")
    old, new = (grid.ok("keygen", verb, "source-1").strip() for verb in ("show", "rotate"))
    grid.edit(old, new)
    grid.edit("\nt = 4", f"\nt = 4\nrevoked = ['{old}']")
    keys, terminal = (grid.stack.enter_context(os.fdopen(end, "r+b", buffering=0)) for end in pty.openpty())
    command = [RANKCAST, "topology", "apply", "--yes", "--wait", "0s"]
    for flags, version in ([], 1), (["--deliver-revoked"], 2):
        keys.write(b"n\n")
        grid.process(command + flags, stdin=terminal, stderr=terminal).wait()
        assert grid.status()["version"] == version


def lower_the_rate(grid):
    grid.edit("rate = 100", "rate = 10")
    grid.ok("topology", "apply", "--yes", "--all")


def test_a_lower_rate_leaves_nobody_unserved(grid):
    running(grid)
    before = grid.events("source-1", "alarm")
    lower_the_rate(grid)

    def unserved():
        return any(alarm["kind"] == "unserved" for alarm in grid.events("source-1", "alarm")[len(before) :])

    assert not within(5, unserved)


def test_a_lower_rate_takes_no_link_down(grid):
    def downs():
        return grid.shown("receiver-1")["counters"].get("link_downs", 0)

    running(grid)
    before = downs()
    lower_the_rate(grid)
    assert not within(8, lambda: downs() > before)


def with_an_expired_certificate(grid):
    grid.init()
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc"
    sh(
        f"cd '{grid / 'receiver-1'}'",
        f"openssl req -x509 {key} -subj /CN=ca -keyout ca.key -out ca.pem",
        f"openssl req -new {key} -subj /CN=api -addext subjectAltName=DNS:api -keyout api.key -out api.csr",
        "openssl x509 -req -in api.csr -CA ca.pem -CAkey ca.key -copy_extensions copy -days -1 -out api.pem",
        "! openssl x509 -checkend 0 -in api.pem",
    )
    with (grid / "receiver-1/node.toml").open("a") as config:
        config.write('[api.tls]\nlisten = "127.0.0.1:7443"\n')
        config.write('certificate = "api.pem"\nkey = "api.key"\nclient_ca = "ca.pem"\n')


def test_the_doctor_finds_an_expired_certificate(grid):
    with_an_expired_certificate(grid)
    report = grid.run("doctor", "receiver-1")
    assert "configuration" in report.stdout
    assert "expired" in report.stdout
    assert report.returncode == 1


def test_a_node_reports_its_expired_certificate(grid):
    with_an_expired_certificate(grid)
    grid.start("receiver-1")
    assert within(5, lambda: any("certificate" in kind for kind in grid.alarms("receiver-1")))


def test_the_doctors_memory_figure_counts_what_each_link_may_hold(grid):
    def figure(receivers):
        grid.ok("init", f"with-{receivers}", "--rate", "100", "--receivers", str(receivers))
        report = grid.run("doctor", f"with-{receivers}/relay-1").stdout
        return int(re.search(r"takes about (\d+) MB", report)[1])

    few, many = figure(1), figure(9)
    assert many > few
