"""Virtual machines that are loaded from a snapshot. A file stands in for the hypervisor's VMClock device."""

import signal
import struct
from pathlib import Path

from grid import Grid, eventually


def set_generation(device: Path, generation: int, migrations: int = 0) -> None:
    with device.open("r+b") as file:
        file.write(struct.pack("<16xQQ72xQ", migrations, 1 << 8, generation))


def with_vmclock(dev: Path) -> list[str]:
    """A prefix for a command that is to find this folder as /dev."""
    script = 'for it in urandom shm; do mount -B /dev/$it "$0/$it"; done && mount -R "$0" /dev && exec "$@"'
    (dev / "shm").mkdir(exist_ok=True)
    (dev / "urandom").touch()
    return ["unshare", "--mount", "sh", "-c", script, str(dev)]


def test_a_keeper_starts_anew_once_its_machine_is_loaded_from_a_snapshot(grid: Grid) -> None:
    grid.init()
    device = grid / "dev" / "vmclock0"
    device.parent.mkdir()
    device.touch()
    set_generation(device, 7)
    grid.launch("keeper-1", under=with_vmclock(device.parent))
    grid.start()
    grid.publish("first")

    def seated_run() -> int | None:
        seats = grid.shown("source-1").get("log", {}).get("seats")
        return seats[-1]["runs"].get("keeper-1") if seats else None

    eventually("a seat", seated_run)
    run = seated_run()
    set_generation(device, 7, migrations=1)
    grid.publish("second")
    eventually("its word", lambda: grid.shown("keeper-1")["streams"].get("north", {}).get("newest") == 2)
    assert grid.shown("keeper-1")["log"]["runs"]["keeper-1"] == run

    grid.nodes["keeper-1"].send_signal(signal.SIGSTOP)
    set_generation(device, 8, migrations=2)
    grid.nodes["keeper-1"].send_signal(signal.SIGCONT)
    eventually("a seat for a new run", lambda: seated_run() not in (None, run))
    assert grid.nodes["keeper-1"].poll() is None
    grid.publish("third")
