"""A receiver with no address, behind the kernel's own NAT."""

import re
import time

import pytest
from grid import eventually, sh


@pytest.mark.parametrize("metered", ["false", "true"])
def test_a_receiver_behind_a_nat_is_followed_to_each_new_address_within_3_s(grid, metered):
    router = grid.far_machine()
    box = grid.far_machine("192.168.7", behind=router)
    sh("ip route add default via 192.168.7.1", under=box)
    sh(
        "echo 1 >/proc/sys/net/ipv4/ip_forward",
        "nft add table ip nat",
        "nft 'add chain ip nat out { type nat hook postrouting priority 100; }'",
        under=router,
    )

    def move_to(outside):
        sh(
            "nft flush chain ip nat out",
            f"nft add rule ip nat out oifname far snat to {outside} random",
            "ip address flush dev far",
            f"ip address add {outside}/24 dev far",
            "conntrack -F",
            under=router,
        )

    def confirmed():
        grid.ok("publish", "source-1", "--wait", "receiver-1", "--timeout", "50s", given="x" * 48_000)

    move_to("10.9.0.10")
    grid.init("--address", "10.9.0.1")
    text = (grid / "topology.toml").read_text()
    grid.edit(re.search(r'name = "receiver-1"\n(?:.+\n)*?(address.+\n)', text)[1], "")
    for link in re.findall(r'name = "receiver-1--.+\n', text):
        grid.edit(link, f"{link}metered = {metered}\n")
    grid.sign()
    grid.start(*(name for name in grid.names() if name != "receiver-1"))
    assert grid.run("doctor", "receiver-1", under=box).stdout.count("cross both ways") == 2
    grid.launch("receiver-1", under=box)
    eventually("the receiver", lambda: grid.is_live("receiver-1"))
    confirmed()

    for outside in ["10.9.0.11", "10.9.0.12", "10.9.0.13"]:
        time.sleep(2.2)
        move_to(outside)
        began = time.monotonic()
        confirmed()
        took = time.monotonic() - began
        print(f"confirmed after {took:.2f} s")
        assert took < 3

    sh("ip address flush dev far", "ip address add 192.168.7.3/24 dev far", under=box)
    sh("ip route add default via 192.168.7.1", under=box)
    confirmed()


def test_a_relay_behind_a_one_to_one_nat_carries_batches(grid):
    box = grid.far_machine("192.168.7")
    grid.init("--address", "192.168.7.1", "--relays", "1")
    text = (grid / "topology.toml").read_text()
    grid.edit(re.search(r'name = "relay-1"\n(?:.+\n)*?address = (.+)', text)[1], '"192.168.7.99:7400"')
    grid.edit("name", 'nat = { "192.168.7.99:7400" = "192.168.7.2:7400" }\nname', "relay-1/node.toml")
    grid.sign()
    sh(
        "nft add table ip nat",
        "nft 'add chain ip nat out { type nat hook output priority -100; }'",
        "nft 'add chain ip nat in { type nat hook input priority 100; }'",
        "nft add rule ip nat out ip daddr 192.168.7.99 dnat to 192.168.7.2",
        "nft add rule ip nat in ip saddr 192.168.7.2 snat to 192.168.7.99",
    )
    grid.launch("relay-1", under=box)
    grid.start()
    grid.ok("publish", "source-1", "--wait", "all", "--timeout", "50s", given="x" * 48_000)
