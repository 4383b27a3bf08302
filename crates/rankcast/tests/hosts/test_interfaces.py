"""Interfaces that are slow, late or limited."""

import re
from pathlib import Path
from urllib.request import urlopen

from grid import eventually, sh, within


def test_a_slow_interface_stalls_no_other_link(grid):
    far = grid.far_machine()
    grid.init("--relays", "1", "--address", "10.9.0.1", rate=250)
    table = re.search(
        r'name = "receiver-2"\n(.+\n)*?address = "10.9.0.1', (grid / "topology.toml").read_text()
    )[0]
    grid.edit(table, table.replace("10.9.0.1", "10.9.0.2"))
    grid.sign()
    grid.launch("receiver-2", under=far)
    grid.start()
    grid.load(200)
    eventually("the feed", lambda: grid.shown("receiver-2")["counters"].get("receptions", 0) > 200)

    def stalled():
        errors = [
            alarm["detail"] for alarm in grid.events("relay-1", "alarm") if alarm["kind"] == "send_error"
        ]
        return [detail for detail in errors if "receiver-2" not in detail]

    assert not stalled()
    # The queue is on the relay's own machine, so the kernel charges it to the relay's socket.
    sh(
        "tc qdisc add dev near root handle 1: htb default 1",
        "tc class add dev near parent 1: classid 1:1 htb rate 20mbit",
    )
    within(20, stalled)
    assert not stalled()


def test_a_receiver_runs_on_one_uplink_until_the_other_has_its_address(grid):
    grid.init()
    link = 'name = "receiver-1--relay-2"\n'
    grid.edit(link, f'{link}addresses = ["10.15.0.9:14000", "10.15.0.8:14000"]\n')
    grid.sign()
    sh("ip address add 10.15.0.8/32 dev lo")
    with (grid / "receiver.log").open("w") as log:
        grid.launch("receiver-1", stderr=log)
    receiver = grid.nodes["receiver-1"]
    eventually("its start", lambda: receiver.poll() is not None or grid.answers("receiver-1"))
    if receiver.poll() is not None:
        assert "10.15.0.9" in (grid / "receiver.log").read_text()
    assert receiver.poll() is None
    grid.start()
    grid.publish("early")
    assert grid.first("receiver-1", 60) == "early"

    sh("ip address add 10.15.0.9/32 dev lo")
    grid.kill("relay-1")
    grid.publish("late")
    words = ["subscribe", "receiver-1", "--from", "oldest", "--stale", "--count", "2", "--format", "raw"]
    assert grid.run(*words, under=["timeout", "60"]).stdout == "earlylate"


def delivers_without_offload(grid, error, seconds):
    grid.init()
    shim = grid / "shim.so"
    sh(f"cc -shared -fPIC -DERROR={error} -o '{shim}' '{Path(__file__).with_name('refuse_offload.c')}' -ldl")
    grid.launch("source-1", under=["env", f"LD_PRELOAD={shim}"])
    grid.start()
    eventually("the source", lambda: grid.answers("source-1"))
    grid.load(20)
    return len(grid.first("receiver-1", seconds)) == 48_000


def test_a_node_sends_singly_if_offload_fails_with_eio(grid):
    assert delivers_without_offload(grid, "EIO", 60)


def test_a_node_sends_singly_if_offload_fails_with_einval(grid):
    delivers = delivers_without_offload(grid, "EINVAL", 15)
    assert delivers or "send_error" in grid.alarms("source-1")
    assert delivers


def test_a_node_runs_until_its_metrics_have_their_address(grid):
    grid.init()
    config = grid / "receiver-1/node.toml"
    others = re.sub(r"(?m)^metrics = .*\n", "", config.read_text())
    config.write_text(f'metrics = "10.15.0.7:9100"\n{others}')
    grid.start("receiver-1")
    eventually("the alarm", lambda: "cannot_listen" in grid.alarms("receiver-1"))
    sh("ip address add 10.15.0.7/32 dev lo")
    with urlopen("http://10.15.0.7:9100/metrics", timeout=60) as page:
        assert b"rankcast_topology_version" in page.read()
