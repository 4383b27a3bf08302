"""Links that flip bits, which the kernel finds before a node does."""

import fcntl
import itertools
import os
import re
import struct
import threading

import pytest
from grid import eventually, sh

TUNSETIFF, BARE_PACKETS = 0x400454CA, 0x1001


def damage_on_the_way_to(address):
    """Sends this machine's packets for it through a device that flips a bit in every fiftieth."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"wire", BARE_PACKETS))

    def carry():
        for count in itertools.count():
            packet = bytearray(os.read(device, 2048))
            packet[-1] ^= count % 50 == 0
            os.write(device, packet)

    sh(
        "ip link set wire up",
        "cd /proc/sys/net/ipv4",
        "echo 1 | tee ip_forward >conf/wire/accept_local",
        "echo 0 | tee conf/all/rp_filter >conf/wire/rp_filter",
        "ip route add default dev wire table 7",
    )
    threading.Thread(target=carry, daemon=True).start()
    sh(f"ip rule add iif lo to {address} lookup 7")


@pytest.mark.parametrize("dials_out", [False, True])
def test_a_link_that_damages_datagrams_is_reported(grid, dials_out):
    far = grid.far_machine()
    grid.init("--address", "10.9.0.1")
    address = re.search(
        r'name = "receiver-1"\n(?:.+\n)*?(address.+\n)', (grid / "topology.toml").read_text()
    )[1]
    grid.edit(address, "" if dials_out else address.replace("10.9.0.1", "10.9.0.2"))
    grid.sign()
    grid.launch("receiver-1", under=far)
    grid.start()
    eventually("the receiver", lambda: grid.is_live("receiver-1"))
    damage_on_the_way_to("10.9.0.2")
    grid.load(20)
    eventually("damage", lambda: grid.shown("receiver-1")["counters"].get("bad_checksums", 0) > 20)

    def is_reported():
        return any(link["kind"] == "corrupting" for link in grid.status()["bad_links"])

    eventually("the report", is_reported)
