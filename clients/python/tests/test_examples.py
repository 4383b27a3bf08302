import sqlite3
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import Mesh

from rankcast import Client, Publisher

EXAMPLES = Path(__file__).parent.parent / "examples"


def publish(mesh: Mesh, order: str, commands: list[str], valid_for: float = 600) -> int:
    """Runs the publisher, and counts what it sent."""
    (mesh / order).write_text("\n".join(commands))
    command = [EXAMPLES / "publish.py", mesh / order, mesh / "source-1"]
    output = subprocess.check_output([sys.executable, *command, f"--valid-for={valid_for}"], text=True)
    return output.count("committed")


def subscribe_until(mesh: Mesh, wanted: str, max_age: float = 600) -> None:
    """Runs the substation until it prints `wanted`, then kills it."""
    command = [EXAMPLES / "subscribe.py", mesh / "substation.db", "north", mesh / "receiver-1"]
    command.append(f"--max-age={max_age}")
    with subprocess.Popen([sys.executable, *map(str, command)], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            assert any(wanted in line for line in process.stdout)
        finally:
            process.kill()


def test_commands_take_effect_once_across_crashes_and_never_when_stale(mesh: Mesh) -> None:
    commands = ["breaker-7 open", "breaker-7 closed"] * 50
    assert publish(mesh, "order-1.txt", commands[:60]) == 60
    assert publish(mesh, "order-1.txt", commands) == 40
    subscribe_until(mesh, "command 20:")

    assert publish(mesh, "order-2.txt", ["breaker-7 open"], valid_for=0.001) == 1
    subscribe_until(mesh, "command 101: refused as stale")
    breakers = sqlite3.connect(mesh / "substation.db").execute("select * from breakers").fetchall()
    assert breakers == [("breaker-7", "closed", 100)]


def test_an_order_resumes_only_with_the_commands_that_it_began_with(mesh: Mesh) -> None:
    assert publish(mesh, "order.txt", ["a open", "b open"]) == 2
    for other in ["c open", "b open", "d open"], ["a open"], []:
        with pytest.raises(subprocess.CalledProcessError):
            publish(mesh, "order.txt", other)
    with Client(mesh / "source-1") as source:
        assert source.last_request("order") == 2


def test_an_old_command_is_refused_although_its_publisher_set_no_limit(mesh: Mesh) -> None:
    with Publisher("test", [mesh / "source-1"]) as publisher:
        publisher.send(b"breaker-7 open").result()
    time.sleep(0.5)
    subscribe_until(mesh, "command 1:", max_age=0.5)
    assert sqlite3.connect(mesh / "substation.db").execute("select * from breakers").fetchall() == []
