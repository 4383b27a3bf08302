"""The lab on two machines, which share nothing but a wire."""

import json
import subprocess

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
