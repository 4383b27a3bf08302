"""The lab on two machines, which share nothing but a wire."""

import json
import subprocess
from pathlib import Path

import pytest
from grid import RANKCAST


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
