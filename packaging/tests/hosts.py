"""Debian hosts on one bridge: containers with systemd as init, each with its own network and disk."""

import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

SYSTEM = Path(os.environ["RANKCAST_SYSTEM"])
PACKAGE = Path(os.environ["RANKCAST_PACKAGE"])
BRIDGE = "lan"
HOME = "/srv"


def sh(command: str) -> str:
    return subprocess.check_output(command.split(), text=True).strip()


def until(what: str, holds: Callable[[], object], seconds: float = 60) -> None:
    deadline = time.monotonic() + seconds
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)


def connect(address: str) -> None:
    """Makes the bridge, on which the test itself has this address."""
    assert len(sh("ip -brief link").splitlines()) == 1, "run this in network and mount namespaces of its own"
    sh("mount --mkdir -t tmpfs tmpfs /run/systemd/nspawn")
    sh("ip link set lo up")
    sh(f"ip link add {BRIDGE} up type bridge")
    sh(f"ip address add {address}/24 dev {BRIDGE}")


class Host:
    """A machine with nothing on it but Debian and the package."""

    def __init__(self, name: str, address: str, disk: Path) -> None:
        self.name, self.address, self.root = name, address, disk / "root"
        for part in "root", "changes", "work":
            (disk / part).mkdir(parents=True)
        layers = f"lowerdir={SYSTEM},upperdir={disk}/changes,workdir={disk}/work"
        sh(f"mount -t overlay -o {layers} overlay {self.root}")
        (self.root / "etc/hostname").write_text(name)
        (self.root / "etc/hosts").write_text(f"127.0.0.1 localhost {name}\n")
        self.home = self.root / HOME.lstrip("/")
        self._group = f"rankcast-test-{disk.name}-{os.urandom(4).hex()}"
        self._container = self._boot(disk)

    def _boot(self, disk: Path) -> subprocess.Popen[bytes]:
        # With no systemd outside to give it a control group, it gets one from us.
        group = Path(sh("findmnt --noheadings --first-only --types cgroup2 --output TARGET")) / self._group
        group.mkdir()
        enter = ["sh", "-c", f'echo $$ >{group}/cgroup.procs && exec "$@"', "sh"]
        options = "--quiet --boot --register=no --keep-unit --link-journal=no --console=passive"
        place = f"--machine={disk.name} --directory={self.root} --network-bridge={BRIDGE} --resolv-conf=off"
        with (disk / "boot.log").open("w") as log:
            command = [*enter, "systemd-nspawn", *options.split(), *place.split()]
            environment = os.environ | {"SYSTEMD_NSPAWN_UNIFIED_HIERARCHY": "1"}
            return subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def install(self) -> None:
        until(f"{self.name} to boot", self._has_booted)
        sh(f"nsenter --net --target {self._init()} ip address add {self.address}/24 dev host0")
        sh(f"nsenter --net --target {self._init()} ip link set host0 up")
        shutil.copy(PACKAGE, self.home)
        self.run("sudo apt install ./rankcast_*.deb")

    def _init(self) -> str:
        children = subprocess.run(
            ["pgrep", "-x", "systemd", "-P", str(self._container.pid)], capture_output=True
        )
        return children.stdout.decode().strip()

    def _has_booted(self) -> bool:
        assert self._container.poll() is None, (self.root.parent / "boot.log").read_text()
        return bool(self._init()) and self.run("systemctl is-system-running || true") == "running"

    def command(self, script: str) -> list[str]:
        enter = ["nsenter", "--all", "--target", self._init(), "env", "-i", "-C", HOME]
        return [*enter, "PATH=/usr/sbin:/usr/bin", "LANG=C.UTF-8", "bash", "-ec", script]

    def run(self, script: str) -> str:
        done = subprocess.run(self.command(script), stdin=subprocess.DEVNULL, capture_output=True, text=True)
        assert done.returncode == 0, f"on {self.name}: {script}\n{done.stdout}{done.stderr}"
        return done.stdout.strip()

    def manual(self, words: str, about: "Host | None" = None) -> str:
        """The one block of the installed manual that has these words, as it reads for a host."""
        page = (self.root / "usr/share/doc/rankcast/deploying.md").read_text()
        blocks: list[str] = re.findall(r"```sh\n(.*?)```", page, re.DOTALL)
        (block,) = (block for block in blocks if words in block)
        about = about or self
        return block.replace("ridge", about.name).replace("10.4.0.7", about.address)

    def follow(self, words: str) -> str:
        return self.run(self.manual(words))

    def unit(self, setting: str) -> str:
        return self.run(f"systemctl show --value --property {setting} rankcast@{self.name}")

    def cut_power(self) -> None:
        if self._container.poll() is None:
            if init := self._init():
                os.kill(int(init), signal.SIGKILL)
            else:
                self._container.kill()
            self._container.wait()
        for hierarchy in sh("findmnt --noheadings --types cgroup,cgroup2 --output TARGET").split():
            for group, _, _ in os.walk(Path(hierarchy) / self._group, topdown=False):
                Path(group).rmdir()
