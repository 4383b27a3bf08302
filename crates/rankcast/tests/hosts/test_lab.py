"""The lab on two machines, which share nothing but a wire."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest
from grid import RANKCAST, eventually


def test_two_hosts_run_one_mesh_and_their_records_are_judged_together(grid):
    far = grid.far_machine()
    run = "lab run --sources 1 --relays 4 --receivers 4 --rate 20 --duration 3 --hosts 10.9.0.1,10.9.0.2"
    hosts = [
        grid.process(
            [*under, RANKCAST, *run.split(), "--host", str(host), "--out", f"out/{host}"],
            stdout=subprocess.DEVNULL,
        )
        for host, under in enumerate([[], far])
    ]
    assert [host.wait() for host in hosts] == [0, 0]
    summary = json.loads(grid.ok("lab", "--json", "check", "out"))
    assert summary["ok"] and summary["delivered"] == 4 * summary["acknowledged"] > 0
    assert summary["clock_error_ms"] > 0
    assert [host["sent_mbit"] > 0 for host in summary["hosts"]] == [True, True]


def test_a_host_that_dies_unannounced_is_written_off_and_its_stream_goes_on(grid):
    names = ["writer", "standby", "keeper1", "keeper2", "keeper3", "near", "far", "near-sub", "far-sub"]
    roles = ["source"] * 2 + ["keeper"] * 3 + ["relay"] * 2 + ["receiver"] * 2
    links = [(source, relay) for source in names[:2] for relay in names[5:7]]
    links += [("near", "far"), ("near", "near-sub"), ("far", "far-sub")]
    scenario = "duration = 8\nfailover = 'auto'\n"
    scenario += "".join(
        f"[[node]]\nname = '{name}'\nrole = '{role}'\n" for name, role in zip(names, roles, strict=True)
    )
    scenario += "".join(f"[[link]]\nends = {list(ends)}\n" for ends in links)
    scenario += (
        f"[[stream]]\nname = 's'\nsources = {names[:2]}\nkeepers = {names[2:5]}\npublisher_at = 'standby'"
    )
    Path(grid.root, "s.toml").write_text(scenario)
    placed = json.loads(grid.ok("lab", "--json", "place", "s.toml", "--hosts", "12"))
    host_of = {name: int(host) for host in placed for name in placed[host]}
    doomed = host_of["writer"]
    assert doomed != 0
    addresses = ",".join(f"127.0.0.{host + 1}" for host in range(12))
    run = [RANKCAST, "lab", "run", "s.toml", "--drain", "5", "--hosts", addresses]
    hosts = [
        grid.process([*run, "--host", str(host), "--out", f"out/{host}"], stdout=subprocess.DEVNULL)
        for host in range(12)
    ]
    published = Path(grid.root, f"out/{host_of['standby']}/nodes/standby/published-s.jsonl")
    eventually("a batch", lambda: published.exists() and "acknowledged" in published.read_text())
    hosts.pop(doomed).kill()
    assert not any(host.wait() for host in hosts)
    shutil.rmtree(Path(grid.root, f"out/{doomed}"))
    summary = json.loads(grid.ok("lab", "--json", "check", "out"))
    assert summary["ok"] and summary["acknowledged"] == summary["offered"] == 160
    assert doomed in [outage["host"] for outage in summary["outages"] if outage["until_s"] is None]


@pytest.mark.parametrize("dilate", ["10", "auto"])
def test_two_hosts_dilate_time_alike(grid, dilate):
    far = grid.far_machine()
    run = "lab run --relays 4 --receivers 4 --rate 100 --duration 0.3 --drain 1 --hosts 10.9.0.1,10.9.0.2"
    hosts = [
        grid.process(
            [*under, RANKCAST, *run.split(), "--dilate", dilate, "--host", str(host), "--out", f"out/{host}"],
            stdout=subprocess.DEVNULL,
        )
        for host, under in enumerate([[], far])
    ]
    assert [host.wait() for host in hosts] == [0, 0]
    checked = grid.process([RANKCAST, "lab", "--json", "check", "out"], stdout=subprocess.PIPE)
    summary = json.loads(checked.communicate()[0])
    # A busy machine may make the run void.
    assert checked.returncode == (2 if summary["void"] else 0)
    assert summary["ok"] and summary["delivered"] == 4 * summary["acknowledged"] == 120
    factors = [
        json.loads(Path(grid.root, f"out/{host}/dilation.jsonl").read_text().splitlines()[-1])
        for host in (0, 1)
    ]
    assert factors[1]["factor"] == pytest.approx(factors[0]["factor"], rel=0.1)
    assert summary["dilation"] >= 4 and all(host["timers"]["fired"] > 0 for host in factors)
