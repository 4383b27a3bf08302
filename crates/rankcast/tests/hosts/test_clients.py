"""Clients on another machine."""

import time

import pytest
from grid import RANKCAST, Grid, eventually, sh


@pytest.mark.parametrize("is_sent_batches", [False, True])
def test_a_client_whose_machine_vanishes_is_dropped_within_a_minute(
    grid: Grid, is_sent_batches: bool
) -> None:
    grid.init()
    far = grid.far_machine()
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc"
    names = "subjectAltName=IP:10.9.0.1,DNS:rtu"
    sh(
        f"cd '{grid.root}'",
        f"openssl req -x509 {key} -subj /CN=ca -keyout ca.key -out ca.pem",
        f"openssl req -new {key} -subj /CN=api -addext {names} -keyout api.key -out api.csr",
        "openssl x509 -req -in api.csr -CA ca.pem -CAkey ca.key -copy_extensions copy -out api.pem",
    )
    grid.edit('subscribe = ["self"]', 'subscribe = ["cert:rtu"]', "receiver-1/node.toml")
    with (grid / "receiver-1/node.toml").open("a") as config:
        config.write('[api.tls]\nlisten = "10.9.0.1:7443"\n')
        config.write('certificate = "../api.pem"\nkey = "../api.key"\nclient_ca = "../ca.pem"\n')
    # With no source, the receiver has nothing more to send.
    grid.start(*([] if is_sent_batches else ["receiver-1"]))
    tls = ("--ca", "ca.pem", "--cert", "api.pem", "--cert-key", "api.key")
    grid.process([*far, RANKCAST, "subscribe", "tls://10.9.0.1:7443", "--consumer", "c", "--exec", ":", *tls])

    def is_connected() -> bool:
        return "cert:rtu: connected" in grid.ok("consumers", "list", "receiver-1")

    eventually("the client", is_connected)
    time.sleep(4)
    sh("ip link set far down", under=far)
    eventually("its end", lambda: not is_connected())


def test_a_receiver_whose_disk_has_filled_still_saves_its_consumers(grid: Grid) -> None:
    grid.init()
    script = """cp -a receiver-1 ../was && mount -t tmpfs -o size=4m none receiver-1
        cp -a ../was/. receiver-1 && exec "$@" """
    grid.launch("receiver-1", under=["unshare", "--mount", "sh", "-c", script, "sh"])
    grid.start()
    inside = ["nsenter", "--mount", "--wd", f"--target={grid.nodes['receiver-1'].pid}"]
    eventually("the receiver", lambda: grid.run("status", "receiver-1", under=inside).returncode == 0)
    sh("! cat /dev/zero > receiver-1/filler", under=inside)
    for line in "first", "second":
        grid.publish(line)
        done = grid.run("subscribe", "receiver-1", "--consumer=c", "--exec=cat", "--count=1", under=inside)
        assert (done.stdout, done.returncode) == (line, 0), done.stderr
