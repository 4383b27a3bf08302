"""Nodes that are reached over TCP."""

import subprocess
import time
from dataclasses import replace
from pathlib import Path

import pytest
from conftest import RANKCAST, Mesh
from lines import long_line
from test_client import batches

from rankcast import Client, Oldest, Publisher, Refused, Remote, State, StateChange, Subscriber

# Two geostationary hops take about 1.2 s.
TWO_SATELLITE_HOPS = 1.5


def certify(folder: Path, name: str, alias: str) -> None:
    request = f"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name}"
    extensions = f"-addext subjectAltName={alias} -addext basicConstraints=CA:FALSE"
    files = f"-keyout {name}-tls.key -out {name}.pem"
    subprocess.run(["openssl", *f"{request} {extensions} {files}".split()], cwd=folder, check=True)


def serve(mesh: Mesh, name: str, grant: str) -> Remote:
    folder, address = mesh / name, f"127.0.0.1:{mesh.free_port()}"
    certify(folder, "node", "IP:127.0.0.1")
    certify(folder, "client", "DNS:ems.test")
    (folder / "node.toml").write_text(
        f'name = "{name}"\n[api]\n{grant} = ["cert:ems.test"]\n[api.tls]\n'
        f'listen = "{address}"\ncertificate = "node.pem"\nkey = "node-tls.key"\nclient_ca = "client.pem"\n'
    )
    mesh.kill(name)
    mesh.start(name)
    return Remote(address, folder / "node.pem", folder / "client.pem", folder / "client-tls.key")


def test_mutual_tls(mesh: Mesh) -> None:
    remote = serve(mesh, "source-1", "publish")
    with Publisher("test", [remote]) as publisher:
        assert publisher.send(b"remote").result() == 1
    with Client(remote) as client, pytest.raises(Refused, match="may not operate"):
        client.takeover()
    with pytest.raises(FileNotFoundError, match=r"absent\.pem"):
        Client(replace(remote, ca=mesh / "absent.pem"))


def test_a_publisher_takes_up_a_renewed_certificate(mesh: Mesh) -> None:
    with Publisher("test", [serve(mesh, "source-1", "publish")]) as publisher:
        mesh.kill("source-1")
        receipt = publisher.send(b"command")
        (mesh / "source-1/client-tls.key").write_text("")
        time.sleep(0.5)
        certify(mesh / "source-1", "client", "DNS:ems.test")
        mesh.start("source-1")
        assert receipt.result() == 1


def test_both_ends_work_across_two_satellite_hops(mesh: Mesh) -> None:
    source, receiver = serve(mesh, "source-1", "publish"), serve(mesh, "receiver-1", "subscribe")
    with (
        long_line(int(source.address.split(":")[1]), TWO_SATELLITE_HOPS) as to_source,
        long_line(int(receiver.address.split(":")[1]), TWO_SATELLITE_HOPS) as to_receiver,
    ):
        source = replace(source, address=f"127.0.0.1:{to_source}")
        with Publisher("test", [source]) as publisher:
            assert publisher.send(b"command").result() == 1
        with Client(source) as client:
            assert client.last_request("test") == 1
        receiver = replace(receiver, address=f"127.0.0.1:{to_receiver}")
        with Subscriber([receiver], [Oldest("north")]) as subscriber:
            assert batches(subscriber, 1)[0].payload == b"command"
        with Subscriber([receiver], [Oldest("north")]) as subscriber:
            assert StateChange("north", State.LIVE) in subscriber


def renew(mesh: Mesh, name: str) -> None:
    """Restarts a node, which then trusts only the client's new certificate."""
    mesh.kill(name)
    certify(mesh / name, "client", "DNS:ems.test")
    mesh.start(name)


def test_a_consumer_acknowledges_and_a_client_calls_under_a_renewed_certificate(mesh: Mesh) -> None:
    receiver = serve(mesh, "receiver-1", "subscribe")
    with (
        Publisher("test", [mesh / "source-1"]) as publisher,
        Subscriber([receiver], [Oldest("north")], consumer="c") as subscriber,
        Client(receiver) as client,
    ):
        for is_renewed in False, True:
            if is_renewed:
                renew(mesh, "receiver-1")
            publisher.send(b"command").result()
            subscriber.ack(batches(subscriber, 1)[0].position)
            subscriber.flush()
            assert client.describe().node == "receiver-1"


def test_the_subscribe_command_takes_up_a_renewed_certificate(mesh: Mesh) -> None:
    receiver = serve(mesh, "receiver-1", "subscribe")
    files = [f"--ca={receiver.ca}", f"--cert={receiver.certificate}", f"--cert-key={receiver.key}"]
    command = [RANKCAST, "subscribe", f"tls://{receiver.address}", "--from=oldest", "--count=2", *files]
    with (
        Publisher("test", [mesh / "source-1"]) as publisher,
        subprocess.Popen(command, stdout=subprocess.PIPE) as subscriber,
    ):
        try:
            publisher.send(b"before").result()
            assert subscriber.stdout and subscriber.stdout.readline() == b"before\n"
            renew(mesh, "receiver-1")
            publisher.send(b"after").result()
            assert subscriber.communicate(timeout=60)[0] == b"after\n"
        finally:
            subscriber.kill()


def test_a_consumer_saves_and_finds_its_position_across_two_satellite_hops(mesh: Mesh) -> None:
    receiver = serve(mesh, "receiver-2", "subscribe")
    with Publisher("test", [mesh / "source-1"]) as publisher:
        for payload in b"first", b"second":
            publisher.send(payload).result()
    with long_line(int(receiver.address.split(":")[1]), TWO_SATELLITE_HOPS) as port:
        far = replace(receiver, address=f"127.0.0.1:{port}")
        with Subscriber([far], [Oldest("north")], consumer="c") as subscriber:
            subscriber.ack(batches(subscriber, 1)[0].position)
        with Subscriber([mesh / "receiver-1", far], [Oldest("north")], consumer="c") as subscriber:
            assert batches(subscriber, 1)[0].payload == b"second"
