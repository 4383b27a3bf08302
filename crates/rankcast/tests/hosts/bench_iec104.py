"""Times commands to their confirmations: `.ci/hosts -o python_files='bench_*.py' -n 0 -rP`."""

import time

import pytest
from test_iec104 import CONFIRMED, BareMaster, Plant


@pytest.mark.parametrize(("pause", "count"), [(0, 500), (0.1, 200), (2.5, 5)])
def test_latency(grid, pause, count):
    Plant(grid)
    master, took = BareMaster(), []
    for value in range(count + 1):
        time.sleep(pause)
        began = time.monotonic()
        assert master.set(value) == CONFIRMED
        took.append(1000 * (time.monotonic() - began))
    took = sorted(took[1:])
    print(f"{pause} s apart: p50 {took[count // 2]:.1f}, p99 {took[count * 99 // 100]:.1f} ms")
