"""The gateways, between the master and the RTU of `c104`, which share no code with them."""

import os
import random
import signal
import socket
import struct
import threading
import time
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import c104
import pytest
from grid import RANKCAST, eventually

SIDES = {
    "master": "source-1 --standby standby-1 --listen 127.0.0.1:2404 --stations stations.csv",
    "rtu": "receiver-1 --connect 127.0.0.1:2405",
}
CONFIRMED, TERMINATED, NEGATIVE = 7, 10, 0x40


class Plant:
    """A mesh with both gateways, and an RTU whose object 1 is a setpoint."""

    def __init__(self, grid, *flags, addressed_only=False):
        self.grid, self.gateways, self.operated, self.on_operate = grid, {}, [], lambda: None
        grid.stack.callback(lambda: self.notes.unlink(missing_ok=True))
        grid.init(*flags, rate=2000)
        if addressed_only:
            grid.edit('name = "receiver-1"\n', 'name = "receiver-1"\naddressed_only = true\n')
            grid.sign()
        grid.start()
        (grid / "stations.csv").write_text("Common Address;Receiver\n17;receiver-1\n18;receiver-2\n")
        self.rtu = c104.Server(ip="127.0.0.1", port=2405)
        self.station = self.rtu.add_station(common_address=17)
        self.add_point(io_address=1, type=c104.Type.C_SE_NC_1)
        self.rtu.start()
        grid.stack.callback(self.rtu.stop)
        for side in SIDES:
            self.restart(side)

    def add_point(self, **settings):
        def operate(
            point: c104.Point, previous_info: c104.Information, message: c104.IncomingMessage
        ) -> c104.ResponseState:
            if not message.is_select_command:
                self.operated.append(point.value)
                self.on_operate()
            is_bad = isinstance(point.value, float) and point.value < 0
            return c104.ResponseState.FAILURE if is_bad else c104.ResponseState.SUCCESS

        self.station.add_point(**settings).on_receive(operate)

    def log(self, side):
        return (self.grid / f"{side}.log").read_text()

    def restart(self, side):
        if side in self.gateways:
            self.gateways[side].kill()
            self.gateways[side].wait()
        with (self.grid / f"{side}.log").open("w") as log:
            command = [RANKCAST, "gateway", "iec104", *SIDES[side].split()]
            self.gateways[side] = self.grid.process(command, stderr=log)
        eventually(side, lambda: "listening" in self.log(side) or "connected to" in self.log(side))
        if side == "rtu":
            files = (
                Path(os.path.realpath(it)) for it in Path(f"/proc/{self.gateways[side].pid}/fd").iterdir()
            )
            self.notes = next(it for it in files if it.name.startswith("rankcast-iec104"))


class BareMaster:
    """Unlike `c104`, it tells a negative confirmation from none."""

    def __init__(self, port=2404):
        self.socket, self.sent, self.received = socket.create_connection(("127.0.0.1", port), 30), 0, 0
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        self.socket.sendall(b"\x68\x04\x07\0\0\0")

    def send(self, value, station=17, point=1):
        self.socket.sendall(
            struct.pack("<BBHHBBHHHxfx", 0x68, 18, self.sent, self.received, 50, 1, 6, station, point, value)
        )
        self.sent += 2

    def interrogate(self, station):
        frame = struct.pack("<BBHHBBBBH3xB", 0x68, 14, self.sent, self.received, 100, 1, 6, 5, station, 20)
        self.socket.sendall(frame)
        self.sent += 2

    def take(self):
        """The next ASDU."""
        while len(head := self.input.read(2)) == 2:
            if asdu := self.input.read(head[1])[4:]:
                self.received += 2
                self.socket.sendall(struct.pack("<BBHH", 0x68, 4, 1, self.received))
                return asdu
        raise ConnectionResetError

    def answer(self):
        """The cause of the next confirmation."""
        while (cause := self.take()[2]) == TERMINATED:
            pass
        return cause

    def set(self, value, station=17):
        self.send(value, station)
        return self.answer()


@pytest.fixture
def plant(grid):
    return Plant(grid)


def test_each_kind_of_command_and_the_rtus_answers_arrive_byte_for_byte(plant):
    seen = {way: [] for way in ("to rtu", "from rtu", "to master", "from master")}

    def at_rtu(way):
        def note(server: c104.Server, data: bytes) -> None:
            seen[way].append(data[6:])

        return note

    def at_master(way):
        def note(connection: c104.Connection, data: bytes) -> None:
            seen[way].append(data[6:])

        return note

    def commands(way):
        return [asdu for asdu in seen[way] if asdu and 45 <= asdu[0] <= 63]

    client = c104.Client()
    connection = client.add_connection(ip="127.0.0.1", port=2404, init=c104.Init.ALL)
    station = connection.add_station(common_address=17)
    plant.rtu.on_receive_raw(at_rtu("to rtu"))
    plant.rtu.on_send_raw(at_rtu("from rtu"))
    connection.on_receive_raw(at_master("to master"))
    connection.on_send_raw(at_master("from master"))
    client.start()
    plant.grid.stack.callback(client.stop)
    eventually("the master's connection", lambda: connection.is_connected)
    # On a busy machine, c104 sometimes connects and sends no STARTDT.
    if connection.state == c104.ConnectionState.OPEN_MUTED:
        connection.unmute()
    eventually("the master", lambda: connection.state == c104.ConnectionState.OPEN)

    kinds = [
        ("C_SC_{}A_1", c104.SingleCmd, True),
        ("C_DC_{}A_1", c104.DoubleCmd, c104.Double.OFF),
        ("C_SE_{}A_1", c104.NormalizedCmd, c104.NormalizedFloat(0.5)),
        ("C_SE_{}B_1", c104.ScaledCmd, c104.Int16(-300)),
        ("C_SE_{}C_1", c104.ShortCmd, 49.5),
    ]
    addresses = iter(range(70_000, 80_000))
    for name, info, value in kinds:
        for form, tag in [("N", {}), ("T", {"recorded_at": datetime.now()})]:
            for mode in c104.CommandMode.DIRECT, c104.CommandMode.SELECT_AND_EXECUTE:
                kind = getattr(c104.Type, name.format(form))
                settings = {"io_address": next(addresses), "type": kind, "command_mode": mode}
                plant.add_point(**settings)
                point = station.add_point(**settings)
                point.info = info(value, **tag)
                assert point.transmit(c104.Cot.ACTIVATION), settings

    assert len(plant.operated) == 20
    assert commands("to rtu") == commands("from master") and len(commands("to rtu")) == 30
    eventually("every answer", lambda: sorted(commands("to master")) == sorted(commands("from rtu")))
    assert {asdu[2] for asdu in commands("to master")} == {CONFIRMED, TERMINATED}


def test_a_burst_keeps_its_order_and_a_takeover_is_followed(plant):
    master = BareMaster()
    for value in range(100):
        master.send(value)
    assert [master.answer() for _ in range(100)] == [CONFIRMED] * 100
    plant.grid.kill("source-1")
    plant.grid.ok("takeover", "standby-1")
    eventually("a confirmation", lambda: master.set(100) == CONFIRMED)
    assert plant.operated == list(range(101))


def test_a_station_that_takes_only_its_own_is_commanded_through_a_restart_and_a_takeover(grid):
    plant = Plant(grid, addressed_only=True)
    master = BareMaster()
    for value, fault in enumerate([None, "receiver-1", "source-1"]):
        grid.ok("publish", "source-1", "--to", "receiver-2", "--format", "lines", given="other\n" * 50)
        if fault:
            grid.kill(fault)
        if fault == "receiver-1":
            grid.start(fault)
        eventually("a confirmation", lambda value=value: master.set(value) == CONFIRMED)
    assert list(dict.fromkeys(plant.operated)) == [0, 1, 2]
    assert [master.set(value) for value in (3, 4)] == [CONFIRMED] * 2
    assert plant.operated[-3:] == [2, 3, 4]


def test_a_stale_or_undeliverable_command_is_refused_and_never_carried_out(grid):
    plant = Plant(grid, "--manual-failover")
    master = BareMaster()
    assert master.set(-1) == CONFIRMED | NEGATIVE, "the RTU's own refusal"
    assert master.set(1, station=99) == 46 | NEGATIVE
    assert master.set(2, station=18) == CONFIRMED | NEGATIVE, "no gateway runs there"
    for process in plant.gateways["rtu"], plant.grid.nodes["receiver-1"], plant.grid.nodes["source-1"]:
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        assert master.set(3) == CONFIRMED | NEGATIVE
        process.send_signal(signal.SIGCONT)
        eventually("a confirmation", lambda: master.set(4) == CONFIRMED)
    plant.rtu.stop()
    eventually("the loss", lambda: "lost the RTU" in plant.log("rtu"))
    assert master.set(5) == CONFIRMED | NEGATIVE
    assert plant.operated == [-1, 4, 4, 4]


def test_a_gateway_that_dies_as_the_rtu_operates_leaves_the_command_in_doubt(plant):
    master = BareMaster()
    plant.on_operate = plant.gateways["rtu"].kill
    master.send(1)
    plant.gateways["rtu"].wait()
    plant.restart("rtu")
    eventually("the report", lambda: "in doubt" in plant.log("master"))
    assert master.set(2, station=99) == 46 | NEGATIVE, "no answer to the first comes before this one"
    assert master.set(3) == CONFIRMED
    assert plant.operated == [1, 3]


def test_no_kill_of_either_gateway_repeats_a_command_or_makes_an_answer_untrue(plant):
    answers, done = {}, threading.Event()

    def command(values):
        while not done.wait(0.02):
            with suppress(OSError):
                master = BareMaster()
                master.socket.settimeout(4)
                while not done.is_set():
                    value = next(values)
                    answers[value] = master.set(value)

    masters = [threading.Thread(target=command, args=[iter(range(at, 1 << 23, 4))]) for at in range(4)]
    plant.grid.stack.callback(done.set)
    for master in masters:
        master.start()
    for side in ["rtu", "rtu", "master"] * 8:
        enough = len(plant.operated) + 3
        eventually("more commands", lambda enough=enough: len(plant.operated) > enough)
        time.sleep(random.random() / 10)
        plant.restart(side)
    done.set()
    for master in masters:
        master.join()
    operated = set(plant.operated)
    print(f"{len(operated)} operated, {len(operated - set(answers))} of them with no answer")
    assert len(operated) == len(plant.operated)
    assert all((cause == CONFIRMED) == (value in operated) for value, cause in answers.items())


def test_a_mistake_in_the_stations_names_its_row(grid):
    grid.init()
    grid.start()
    for rows, cause in [
        ("1,receiver-1\n2,nobody", "no receiver"),
        ("1,receiver-1\n1,receiver-2", "common address 1"),
    ]:
        (grid / "stations.csv").write_text(f"common_address,receiver\n{rows}")
        assert f"stations.csv:3: {cause}" in grid.run("gateway", "iec104", *SIDES["master"].split()).stderr
