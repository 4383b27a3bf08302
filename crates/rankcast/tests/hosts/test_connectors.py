"""The gateways, `file` and the history, through bursts, switchovers, signals and changes."""

import itertools
import json
import os
import queue
import re
import shutil
import signal
import socket
import statistics
import struct
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import c104
import pytest
from grid import LOG, RANKCAST, eventually, sh
from test_iec104 import CONFIRMED, NEGATIVE, SIDES, TERMINATED, BareMaster, Plant

RECEIVE = [RANKCAST, "file", "receive", "receiver-1", "inbox"]


def working_plant(grid):
    plant, master = Plant(grid), BareMaster()
    eventually("a confirmation", lambda: master.set(0) == CONFIRMED)
    plant.operated.clear()
    return plant, master


def plant_on_a_slow_stream(grid):
    plant = Plant(grid)
    grid.edit("rate = 2000", "rate = 20")
    grid.ok("topology", "apply", "--yes", "--all")
    plant.restart("master")
    master = BareMaster()
    eventually("a confirmation", lambda: master.set(0) == CONFIRMED)
    return plant, master


def patient_gateway(grid, port, source="source-1"):
    flags = [source, *SIDES["master"].replace("2404", str(port)).split()[1:], "--valid-for", "20s"]
    gateway = grid.process([RANKCAST, "gateway", "iec104", *flags], stderr=subprocess.PIPE)
    assert b"listening" in gateway.stderr.readline()
    master = BareMaster(port)
    eventually("a confirmation", lambda: master.set(0) == CONFIRMED)
    return gateway, master


def send(grid, name, contents=b"new", source="source-1"):
    (grid / name).write_bytes(contents)
    return grid.run("file", "send", source, name, "--wait", "receiver-1", "--timeout", "30s")


def remove(grid, node):
    grid.kill(node)
    tables = (grid / "topology.toml").read_text().split("\n[[")
    (grid / "topology.toml").write_text("\n[[".join(it for it in tables if f'"{node}"' not in it))
    grid.ok("topology", "apply", "--yes", "--all")


def add_stream(grid):
    new = ["source-2", "keeper-4", "keeper-5", "keeper-6"]
    with (grid / "topology.toml").open("a") as file:
        file.write(f'\n[[stream]]\nname = "south"\nsources = {new[:1]}\nkeepers = {new[1:]}\nrate = 100\n')
        for at, name in enumerate(new):
            key = grid.ok("keygen", "node", name).strip()
            file.write(f'[[node]]\nname = "{name}"\nrole = "{name[:-2]}"\n')
            file.write(f'key = "{key}"\naddress = "127.0.0.1:{7500 + at}"\n')
            for other in [*new[:at], "relay-1", "relay-2"]:
                file.write(f'[[link]]\nname = "{name}--{other}"\nends = {[name, other]}\n')
    grid.ok("topology", "apply", "--via", "monitor", "--yes")
    for name in new:
        shutil.copy(grid / "topology.signed", grid / name)
    grid.start(*new)


def mounting(line):
    return ["unshare", "--mount", "sh", "-c", f'mount {line} && exec "$@"', "-"]


class BareRtu:
    """Takes the plant's RTU's place, and answers only when told to."""

    def __init__(self, plant):
        plant.rtu.stop()
        connections = plant.log("rtu").count("connected to")
        with socket.create_server(("127.0.0.1", 2405)) as server:
            self.socket, self.sent, self.received = server.accept()[0], 0, 0
        self.socket.settimeout(30)
        self.input = self.socket.makefile("rb")
        self.input.read(6)
        self.socket.sendall(b"\x68\x04\x0b\0\0\0")
        eventually("the new RTU", lambda: plant.log("rtu").count("connected to") > connections)

    def take(self):
        while not (asdu := self.input.read(self.input.read(2)[1])[4:]):
            pass
        self.received += 2
        self.socket.sendall(struct.pack("<BBHH", 0x68, 4, 1, self.received))
        return asdu

    def answer(self, asdu, cause):
        head = struct.pack("<BBHH", 0x68, 4 + len(asdu), self.sent, self.received)
        self.socket.sendall(head + asdu[:2] + bytes([cause]) + asdu[3:])
        self.sent += 2


def test_a_second_masters_command_does_not_overtake_the_firsts(grid):
    (plant, first), second = working_plant(grid), BareMaster()
    (grid / "between").touch()
    for value in range(1, 11, 2):
        grid.nodes["receiver-1"].send_signal(signal.SIGSTOP)
        first.send(value)
        time.sleep(0.2)
        # After another batch, the first command's ticket is asked for later than the second's.
        grid.ok("file", "send", "source-1", "between")
        time.sleep(0.5)
        second.send(value + 1)
        time.sleep(0.3)
        grid.nodes["receiver-1"].send_signal(signal.SIGCONT)
        first.answer(), second.answer()
        time.sleep(1)
    assert plant.operated and plant.operated == sorted(plant.operated)


def test_an_unanswered_command_costs_no_other_its_answer_and_lends_it_none(grid):
    plant, master = working_plant(grid)
    rtu = BareRtu(plant)
    master.send(1)
    slow = rtu.take()
    time.sleep(7)
    master.send(2)
    later = rtu.take()
    eventually("the doubt", lambda: "in doubt" in plant.log("master"))
    rtu.answer(slow, CONFIRMED | NEGATIVE)
    rtu.answer(later, CONFIRMED)
    assert master.answer() == CONFIRMED


def test_a_burst_beyond_the_streams_rate_operates_its_first_commands_and_refuses_the_rest(grid):
    plant = Plant(grid)
    grid.edit("rate = 2000", "rate = 20")
    grid.ok("topology", "apply", "--yes", "--all")
    plant.restart("master")
    master = BareMaster()
    eventually("a confirmation", lambda: master.set(0) == CONFIRMED)
    for value in range(1, 1001):
        master.send(value)
    causes = [master.answer() for _ in range(1000)]
    # At three batches each, the declared rate carries 20 within their 3 s.
    assert len(plant.operated) - 1 == causes.count(CONFIRMED) >= 16
    assert plant.operated == sorted(plant.operated)


def test_a_removed_stations_commands_cost_no_other_station_its_own(grid):
    plant, master = working_plant(grid)
    remove(grid, "receiver-2")
    # The gateway asks for the topology's version once a second.
    time.sleep(5)
    for value in range(1, 41):
        master.send(value, station=17 if value % 10 else 18)
    assert [master.answer() for _ in range(40)].count(CONFIRMED) == len(plant.operated) == 36


def test_a_stations_removal_costs_no_other_station_the_commands_of_that_moment(grid):
    _, master = working_plant(grid)
    other, removing = BareMaster(), threading.Thread(target=remove, args=(grid, "receiver-2"))
    removing.start()
    causes, until = [], time.monotonic() + 6
    while time.monotonic() < until:
        other.send(0, station=18)
        causes.append(master.set(1))
        time.sleep(0.02)
    removing.join()
    assert set(causes) == {CONFIRMED}


def test_an_idle_gateways_next_command_passes_after_many_other_publishers_and_a_takeover(grid):
    working_plant(grid)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: grid.ok("publish", "source-1", given="x"), range(1100)))
    grid.ok("takeover", "standby-1")
    time.sleep(5)
    # The first master answers no tests of its connection, and may have been given up by now.
    assert BareMaster().set(1) == CONFIRMED


def test_another_consumers_replies_cost_no_command_its_answer(grid):
    plant, master = working_plant(grid)
    grid.process([RANKCAST, "subscribe", "receiver-1", "--consumer", "log", "--exec", "echo ok", "--reply"])
    eventually("the consumer", lambda: "log" in grid.ok("consumers", "list", "receiver-1"))
    plant.on_operate = lambda: time.sleep(1)
    assert master.set(1) == CONFIRMED


def test_connectors_confirm_no_batch_that_is_not_theirs(grid):
    working_plant(grid)
    grid.process(RECEIVE)
    assert send(grid, "before").returncode == 0
    for consumer in "iec104", "files":
        flags = ["--to", "receiver-1", "--taken-by", consumer, "--timeout", "20s"]
        assert "confirmed" not in grid.run("publish", "source-1", *flags, given="open").stdout


def test_commands_that_await_terminations_hold_up_no_new_one(grid):
    plant, master = working_plant(grid)
    rtu = BareRtu(plant)

    def seconds_for(values):
        began = time.monotonic()
        for value in values:
            master.send(value)
        for _ in values:
            rtu.answer(rtu.take(), CONFIRMED)
        assert all(master.answer() == CONFIRMED for _ in values)
        return time.monotonic() - began

    seconds = [seconds_for(range(first, first + 250)) for first in range(0, 13_000, 250)]
    # Beyond 8,192, each new command's waits would queue behind the 2 s that those for terminations last.
    assert min(seconds[-8:]) < max(1, 3 * statistics.median(seconds[:32]))


def test_commands_that_await_terminations_cost_no_new_one_after_a_takeover(grid):
    plant = Plant(grid, "--manual-failover")
    master, rtu = BareMaster(), BareRtu(plant)

    def confirm(values):
        for value in values:
            master.send(value)
        for _ in values:
            rtu.answer(rtu.take(), CONFIRMED)
        assert all(master.answer() == CONFIRMED for _ in values)

    for first in range(0, 9000, 250):
        confirm(range(first, first + 250))
    grid.ok("takeover", "standby-1")
    for value in range(20):
        confirm([-value])
        time.sleep(0.25)


def test_an_earlier_command_does_not_follow_another_gateways_later_one(grid):
    plant = Plant(grid)
    grid.edit("rate = 2000", "rate = 20")
    grid.ok("topology", "apply", "--yes", "--all")
    plant.gateways.pop("master").kill()
    (_, busy), (_, idle) = patient_gateway(grid, 2406), patient_gateway(grid, 2407)
    for value in range(1, 101):
        busy.send(value)
    time.sleep(3)
    assert idle.set(200) == CONFIRMED
    for _ in range(100):
        busy.answer()
    assert plant.operated[-1] == 200


@pytest.mark.parametrize("gateways", [1, 2])
def test_commands_that_came_while_their_gateways_were_paused_are_not_reversed(grid, gateways):
    plant, started = Plant(grid), [patient_gateway(grid, 2406 + at) for at in range(gateways)]
    sides = [started[0], (started[-1][0], BareMaster(2405 + gateways))]
    for value in range(1, 9, 2):
        sides.reverse()
        (_, first), (_, second) = sides
        signal_the_later_first(sides, signal.SIGSTOP)
        # An acknowledgement, so that the later command's socket is ready first.
        second.socket.sendall(struct.pack("<BBHH", 0x68, 4, 1, second.received))
        first.send(value)
        time.sleep(0.3)
        second.send(value + 1)
        signal_the_later_first(sides, signal.SIGCONT)
        confirmed = [value + at for at, master in enumerate([first, second]) if master.answer() == CONFIRMED]
        assert [it for it in plant.operated if it >= value] == confirmed
        # One gateway cannot tell which came first. Between two, the one that reaches the RTU first goes.
        assert bool(confirmed) == (gateways == 2)
        time.sleep(0.5)


def signal_the_later_first(sides, number):
    for gateway, _ in reversed(sides):
        gateway.send_signal(number)
        time.sleep(0.3)


def test_a_later_command_follows_another_gateways_that_the_mesh_held_up_beside_it(grid):
    plant = Plant(grid)
    (_, first), (_, second) = patient_gateway(grid, 2406), patient_gateway(grid, 2407)
    for value in range(1, 9, 2):
        grid.nodes["receiver-1"].send_signal(signal.SIGSTOP)
        first.send(value)
        time.sleep(1.5)
        second.send(value + 1)
        time.sleep(0.3)
        grid.nodes["receiver-1"].send_signal(signal.SIGCONT)
        first.answer()
        assert (second.answer(), plant.operated[-1]) == (CONFIRMED, value + 1)


def far_socket(grid, node, delay):
    """Returns the name of a socket that leads to a node's, with so many seconds of delay each way."""

    def start(work, *arguments):
        threading.Thread(target=work, args=arguments, daemon=True).start()

    def take(origin, pieces):
        with origin, suppress(OSError):
            while piece := origin.recv(1 << 20):
                pieces.put((time.monotonic() + delay, piece))
        pieces.put(None)

    def give(pieces, goal):
        with suppress(OSError):
            for due, piece in iter(pieces.get, None):
                time.sleep(max(0, due - time.monotonic()))
                goal.sendall(piece)

    def serve():
        with suppress(OSError):
            while True:
                ends = server.accept()[0], socket.socket(socket.AF_UNIX)
                ends[1].connect(f"{folder}/{node}/api.sock")
                for origin, goal in ends, ends[::-1]:
                    start(take, origin, pieces := queue.Queue())
                    start(give, pieces, goal)

    # A socket's path must be short.
    folder = f"/proc/{grid.nodes[node].pid}/cwd"
    server = grid.stack.enter_context(socket.create_server(f"{folder}/far.sock", family=socket.AF_UNIX))
    start(serve)
    return "far.sock"


def test_an_earlier_command_does_not_follow_a_far_gateways_later_one(grid):
    plant = Plant(grid)
    gateway, near = patient_gateway(grid, 2406)
    _, far = patient_gateway(grid, 2407, far_socket(grid, "source-1", 0.3))
    for value in 1, 3:
        gateway.send_signal(signal.SIGSTOP)
        near.send(value)
        time.sleep(0.25)
        assert far.set(value + 1) == CONFIRMED
        gateway.send_signal(signal.SIGCONT)
        assert (near.answer(), plant.operated[-1]) == (CONFIRMED | NEGATIVE, value + 1)


def test_an_earlier_command_does_not_follow_a_later_one_across_a_restart_of_the_rtus_gateway(grid):
    plant = Plant(grid)
    (gateway, first), (_, second) = patient_gateway(grid, 2406), patient_gateway(grid, 2407)
    gateway.send_signal(signal.SIGSTOP)
    first.send(1)
    time.sleep(0.5)
    assert second.set(2) == CONFIRMED
    plant.restart("rtu")
    gateway.send_signal(signal.SIGCONT)
    assert (first.answer(), plant.operated[-1]) == (CONFIRMED | NEGATIVE, 2)
    eventually("a confirmation", lambda: first.set(3) == CONFIRMED)


def test_a_later_command_follows_another_gateways_over_a_slow_way_to_the_rtu(grid):
    plant = Plant(grid)
    plant.gateways.pop("rtu").kill()
    far = far_socket(grid, "receiver-1", 0.4)
    grid.process([RANKCAST, "gateway", "iec104", far, *SIDES["rtu"].split()[1:]])
    (_, first), (_, second) = patient_gateway(grid, 2406), patient_gateway(grid, 2407)
    values = itertools.count(1, 2)

    def are_both_confirmed():
        first.send(value := next(values))
        time.sleep(0.1)
        second.send(value + 1)
        confirmed = [value + at for at, master in enumerate([first, second]) if master.answer() == CONFIRMED]
        assert [it for it in plant.operated if it >= value] == confirmed
        return len(confirmed) == 2

    # On a busy machine a command may take over 60 ms to reach the log, and is then rightly refused.
    eventually("two commands in order", are_both_confirmed)


def test_a_station_whose_receivers_name_becomes_a_groups_is_not_commanded_at_a_member(grid):
    plant, master = working_plant(grid)
    grid.edit('name = "receiver-1"\n', f'name = "receiver-1"\ngroups = {["receiver-2"]}\n')
    plant.station = plant.rtu.add_station(common_address=18)
    plant.add_point(io_address=1, type=c104.Type.C_SE_NC_1)
    remove(grid, "receiver-2")

    def is_settled():
        assert (master.set(1, station=18), plant.operated) == (CONFIRMED | NEGATIVE, [])
        return "receiver-2 is a group" in plant.log("master")

    eventually("the cause", is_settled)


def test_a_station_that_is_put_back_is_reached_though_the_writer_hears_of_that_last(grid):
    plant, master = working_plant(grid)

    def is_refused_as(cause):
        earlier = len(plant.log("master"))
        assert master.set(1, station=18) == CONFIRMED | NEGATIVE
        eventually("the cause", lambda: "not carried out" in plant.log("master")[earlier:])
        return cause in plant.log("master")[earlier:]

    whole = (grid / "topology.toml").read_text()
    port = {it["name"]: it["address"].split(":")[1] for it in tomllib.loads(whole)["node"]}
    remove(grid, "receiver-2")
    # The gateway asks for the topology's version once a second.
    time.sleep(3)
    # The standby goes on telling it of versions, but takes no new call. So only the writer says who is gone.
    grid.kill("standby-1")
    grid.start("standby-1")
    time.sleep(3)
    (grid / "standby-1/api.sock").unlink()
    sh("ip rule add pref 100 lookup local", "ip rule del pref 0")
    cuts = [
        f"pref 10 ipproto udp sport {port[outside]} dport {port[inside]} blackhole"
        for outside in ("relay-1", "relay-2", "standby-1")
        for inside in LOG
    ]
    sh(*(f"ip rule add {cut}" for cut in cuts))
    (grid / "topology.toml").write_text(whole)
    grid.ok("topology", "apply", "--yes", "--wait", "0s")
    time.sleep(3)
    sh(*(f"ip rule del {cut}" for cut in cuts))
    shutil.rmtree(grid / "receiver-2/data")
    shutil.copy(grid / "topology.signed", grid / "receiver-2")
    grid.start("receiver-2")
    grid.process([RANKCAST, "gateway", "iec104", "receiver-2", "--connect", "127.0.0.1:2408"])
    eventually("its own gateway's answer", lambda: is_refused_as("the RTU is not connected"))


def test_a_stations_receiver_may_be_written_in_any_case(grid):
    plant = Plant(grid)
    grid.edit("receiver-1", "Receiver-1", "stations.csv")
    plant.restart("master")
    eventually("a confirmation", lambda: BareMaster().set(1) == CONFIRMED)


def test_an_unlisted_stations_interrogation_is_refused(grid):
    _, master = working_plant(grid)
    master.interrogate(99)
    assert master.answer() == 46 | NEGATIVE


def test_an_interrogation_is_answered_by_each_station_and_confirmed_only_by_one_that_is_on(grid):
    plant = Plant(grid)
    # Station 18 has no gateway, and the RTU has no station 19.
    grid.edit("18;", "19;receiver-1\n18;", "stations.csv")
    plant.restart("master")
    master = BareMaster()
    eventually("a confirmation", lambda: master.set(0) == CONFIRMED)

    def answers(station, count):
        master.interrogate(station)
        return sorted(struct.unpack("<BxBBH3xB", master.take()) for _ in range(count))

    def said(station, cause):
        return 100, cause, 5, station, 20

    on, off = [said(17, CONFIRMED), said(17, TERMINATED)], [said(17, CONFIRMED | NEGATIVE)]
    assert answers(17, 2) == on
    *known, unknown = sorted(answers(0xFFFF, 4), key=lambda it: it[3])
    assert known == [*on, said(18, CONFIRMED | NEGATIVE)] and unknown[3] == 19 and unknown[1] & NEGATIVE
    # This one is connected, and mute.
    rtu = BareRtu(plant)
    assert answers(17, 1) == off
    rtu.socket.shutdown(socket.SHUT_RDWR)
    assert answers(17, 1) == off
    grid.kill("receiver-1")
    assert answers(17, 1) == off


def test_an_interrogation_of_many_stations_costs_no_command_its_place(grid):
    plant, master = plant_on_a_slow_stream(grid)
    grid.edit("18;", "".join(f"{it};receiver-2\n" for it in range(100, 400)) + "18;", "stations.csv")
    plant.restart("master")
    master, asking = BareMaster(), BareMaster()
    eventually("a confirmation", lambda: master.set(0) == CONFIRMED)
    asking.interrogate(0xFFFF)
    with ThreadPoolExecutor() as pool:
        answers = pool.submit(lambda: [asking.take() for _ in range(303)])
        while not answers.done():
            assert master.set(1) == CONFIRMED
            time.sleep(0.5)
    assert {struct.unpack_from("<H", it, 4)[0] for it in answers.result()} == {17, 18, *range(100, 400)}


def test_a_gateway_that_runs_out_of_descriptors_goes_on(grid):
    plant = Plant(grid)
    plant.gateways["master"].kill()
    plant.gateways["master"].wait()
    with (grid / "master.log").open("w") as log:
        command = ["prlimit", "--nofile=50", RANKCAST, "gateway", "iec104", *SIDES["master"].split()]
        grid.process(command, stderr=log)
    eventually("the gateway", lambda: "listening" in plant.log("master"))
    crowd = [socket.create_connection(("127.0.0.1", 2404)) for _ in range(50)]
    eventually("the lack", lambda: "Too many open files" in plant.log("master"))
    for connection in crowd:
        connection.close()
    eventually("a confirmation", lambda: BareMaster().set(1) == CONFIRMED)


def test_connectors_outlive_a_hangup(grid):
    # A runner under `nohup` would hand its own indifference on.
    grid.stack.callback(signal.signal, signal.SIGHUP, signal.signal(signal.SIGHUP, signal.SIG_DFL))
    plant, master = working_plant(grid)
    terminal, output = os.openpty()
    connectors = [grid.process(RECEIVE, stdout=output), *plant.gateways.values()]
    assert send(grid, "before").returncode == 0
    os.close(terminal)
    for connector in connectors:
        connector.send_signal(signal.SIGHUP)
    eventually("a confirmation", lambda: master.set(1) == CONFIRMED)
    assert send(grid, "after").returncode == 0


@pytest.mark.parametrize("takes", [["north", "south"], ["south"]])
def test_connectors_read_a_stream_that_is_added_while_they_run(grid, takes):
    plant, _ = working_plant(grid)
    grid.process(RECEIVE)
    assert send(grid, "before").returncode == 0
    grid.edit('name = "receiver-1"\n', f'name = "receiver-1"\ntakes = {takes}\n')
    add_stream(grid)
    assert send(grid, "after", source="source-2").returncode == 0
    plant.gateways["master"].kill()
    plant.gateways["master"].wait()
    with (grid / "master.log").open("w") as log:
        grid.process([RANKCAST, "gateway", "iec104", "source-2", *SIDES["master"].split()[3:]], stderr=log)
    eventually("the gateway", lambda: "listening" in plant.log("master"))
    eventually("a confirmation", lambda: BareMaster().set(1) == CONFIRMED)


def test_a_stream_that_is_added_or_renamed_costs_no_open_command_its_answer(grid):
    plant, master = working_plant(grid)
    rtu = BareRtu(plant)
    master.send(1)
    command = rtu.take()
    rtu.answer(command, CONFIRMED)
    assert master.answer() == CONFIRMED
    # An RTU has 30 s to terminate a command.
    add_stream(grid)
    eventually("the new stream", lambda: "south" in plant.log("rtu"))
    grid.edit('name = "south"', 'name = "west"')
    grid.ok("topology", "apply", "--via", "monitor", "--yes", "--give-up", "south")
    eventually("its new name", lambda: "west" in plant.log("rtu"))
    rtu.answer(command, TERMINATED)
    assert master.input.read(master.input.read(2)[1])[6] == TERMINATED


def test_a_gateway_reads_a_respelt_stream_once_and_still_gives_way_to_a_second(grid):
    plant, master = working_plant(grid)
    grid.edit('name = "north"', 'name = "North"')
    grid.ok("topology", "apply", "--yes", "--all")
    eventually("the new name", lambda: "North" in plant.log("rtu"))
    eventually("a confirmation", lambda: master.set(1) == CONFIRMED)
    assert [master.set(value) for value in range(2, 7)] == [CONFIRMED] * 5
    second = grid.process([RANKCAST, "gateway", "iec104", *SIDES["rtu"].split()])
    assert plant.gateways["rtu"].wait(30) == 1 and second.poll() is None


@pytest.mark.parametrize("connector", [[RANKCAST, "gateway", "iec104", *SIDES["rtu"].split()], RECEIVE])
def test_a_connector_that_wakes_to_a_new_stream_leaves_its_name_to_its_replacement(grid, connector):
    plant, _ = working_plant(grid)
    first = plant.gateways["rtu"] if connector != RECEIVE else grid.process(RECEIVE)
    assert connector != RECEIVE or send(grid, "before").returncode == 0
    first.send_signal(signal.SIGSTOP)
    second = grid.process(connector)
    time.sleep(3)
    add_stream(grid)
    first.send_signal(signal.SIGCONT)
    eventually("an end", lambda: first.poll() is not None or second.poll() is not None)
    assert (first.poll(), second.poll()) == (1, None)


def test_a_gateway_that_wakes_to_another_stream_in_place_of_its_own_goes_on(grid):
    plant, _ = working_plant(grid)
    gateway = plant.gateways["rtu"]
    gateway.send_signal(signal.SIGSTOP)
    grid.edit('name = "receiver-1"\n', 'name = "receiver-1"\ntakes = ["south"]\n')
    add_stream(grid)
    time.sleep(2)
    gateway.send_signal(signal.SIGCONT)
    eventually("the new stream", lambda: "south" in plant.log("rtu"))
    with pytest.raises(subprocess.TimeoutExpired):
        gateway.wait(5)


def test_a_run_from_now_at_its_fallback_gets_no_older_batch_of_a_stream_that_it_hears_of_late(grid):
    grid.init()
    grid.start()
    nodes = tomllib.loads((grid / "topology.toml").read_text())["node"]
    port = next(it["address"] for it in nodes if it["name"] == "receiver-1").split(":")[1]
    sh("nft add table ip cut", "nft 'add chain ip cut in { type filter hook input priority 0; }'")
    sh(*(f"nft add rule ip cut in udp {end} {port} drop" for end in ["sport", "dport"]))
    add_stream(grid)
    grid.ok("publish", "source-2", given="old")
    ran, notices = grid / "ran", grid / "notices"
    flags = ["receiver-1", "--fallback", "receiver-2", "--from", "now", "--exec", "cat >>ran"]
    with notices.open("w") as log:
        grid.process([RANKCAST, "subscribe", *flags], stderr=log)
    eventually("the fallback", lambda: "north: live" in notices.read_text())
    time.sleep(4)
    sh("nft delete table ip cut")
    eventually("the stream's beginning", lambda: "south: begins at" in notices.read_text())
    grid.ok("publish", "source-2", given="new")
    eventually("the new batch", lambda: ran.exists() and "new" in ran.read_text())
    assert ran.read_text() == "new"


def test_a_stream_that_a_file_crowds_still_carries_commands(grid):
    plant, master = plant_on_a_slow_stream(grid)
    (grid / "firmware").write_bytes(bytes(38_000_000))
    sender = grid.process([RANKCAST, "file", "send", "source-1", "firmware"])
    # They read no answers, so each connection lasts only for t1.
    masters = [master, BareMaster(), BareMaster()]
    for value in range(1, 176):
        masters[value // 60].send(value)
        time.sleep(1 / 7)
    assert sender.poll() is None
    # The gateway's turn has room for four a second, which is 40 in these last 10 s.
    assert sum(value > 105 for value in plant.operated) >= 10


def test_a_crowded_stream_carries_commands_soon_after_a_burst(grid):
    plant, master = plant_on_a_slow_stream(grid)
    (grid / "firmware").write_bytes(bytes(38_000_000))
    for _ in range(8):
        grid.process([RANKCAST, "file", "send", "source-1", "firmware"])
    time.sleep(2)
    for value in range(1, 185):
        master.send(value)
        time.sleep(1 / 12 if value > 40 else 0)
    assert max(plant.operated) > 40


def test_two_masters_commands_for_one_station_are_both_refused_after_a_pause(grid):
    plant, (gateway, first) = Plant(grid), patient_gateway(grid, 2406)
    masters, rtu = [first, BareMaster(2406)], BareRtu(plant)
    for value in range(1, 21, 2):
        masters.reverse()
        first, second = masters
        gateway.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        # An acknowledgement, so that the later command's socket is ready first.
        second.socket.sendall(struct.pack("<BBHH", 0x68, 4, 1, second.received))
        first.send(value, point=1)
        time.sleep(0.3)
        second.send(value + 1, point=2)
        gateway.send_signal(signal.SIGCONT)
        assert [master.answer() for master in masters] == [CONFIRMED | NEGATIVE] * 2
        # The RTU's next command is this one, which one master alone has sent in a pause.
        gateway.send_signal(signal.SIGSTOP)
        first.send(value, point=3)
        time.sleep(0.3)
        gateway.send_signal(signal.SIGCONT)
        rtu.answer(command := rtu.take(), CONFIRMED)
        assert (command[6], first.answer()) == (3, CONFIRMED)


def test_a_file_that_cannot_be_replaced_holds_up_no_other(grid):
    grid.init()
    grid.start()
    (grid / "inbox").mkdir()
    (grid / "inbox/fixed").write_text("old")
    grid.process([*mounting("--bind inbox/fixed inbox/fixed"), *RECEIVE])
    assert "cannot be put in place" in send(grid, "fixed").stderr
    assert send(grid, "other").returncode == 0


def test_an_interrupted_files_draft_gives_way_to_its_retry(grid):
    grid.init(rate=50)
    grid.start()
    (grid / "inbox").mkdir()
    receiver = grid.process([*mounting("-t tmpfs -o size=30m none inbox"), *RECEIVE])
    inbox, firmware = Path(f"/proc/{receiver.pid}/cwd/inbox"), bytes(31_000_000)
    (grid / "firmware").write_bytes(firmware)
    sender = grid.process([RANKCAST, "file", "send", "source-1", "firmware"])
    eventually("a draft", lambda: any(draft.stat().st_size > 1_000_000 for draft in inbox.iterdir()))
    sender.kill()
    sender.wait()
    assert send(grid, "firmware", firmware).returncode == 0


def test_a_job_may_have_more_files_than_descriptors(grid):
    grid.init()
    grid.start()
    names = [f"{at}.set" for at in range(100)]
    for name in names:
        (grid / name).write_text("x")
    sent = grid.run("file", "send", "source-1", *names, under=["prlimit", "--nofile=50"])
    assert sent.stdout.count("committed") == 100, sent.stderr


def test_the_history_names_a_revoked_source_for_what_it_committed(grid):
    grid.init()
    grid.start(*set(grid.names()) - {"monitor"})
    grid.publish("the thief's")
    grid.ok("takeover", "standby-1")
    text = (grid / "topology.toml").read_text()
    old = text.split('name = "source-1"\n')[1].split('key = "')[1][:64]
    new = grid.ok("keygen", "rotate", "source-1").strip()
    lines = [line for line in text.replace(old, new).splitlines() if not line.startswith("revoked")]
    (grid / "topology.toml").write_text("\n".join([f'revoked = ["{old}"]', *lines]))
    grid.ok("topology", "apply", "--yes", "--deliver-revoked", "--via", "standby-1")
    grid.start("monitor")
    eventually("the record", lambda: grid.run("trace", "monitor", "north/1").returncode == 0)
    assert json.loads(grid.ok("trace", "monitor", "north/1", "--json"))["source"] == "source-1"


def test_the_history_shows_a_removed_addressee_that_missed_its_command(grid):
    grid.init()
    grid.start()
    grid.nodes["receiver-2"].send_signal(signal.SIGSTOP)
    grid.ok("publish", "source-1", "--to", "receiver-2", given="open")
    eventually("the record", lambda: "receiver-2,yes,,no\n" in grid.ok("audit", "monitor"))
    remove(grid, "receiver-2")
    assert "receiver-2,yes,,no\n" in grid.ok("audit", "monitor")


def test_an_export_whose_reader_has_gone_exits_as_other_commands_do(grid):
    grid.init(rate=2000)
    grid.start()
    grid.publish(*["open"] * 1000)
    eventually("the records", lambda: len(grid.ok("audit", "monitor").splitlines()) == 2001)
    audit = grid.process([RANKCAST, "audit", "monitor"], stdout=subprocess.PIPE)
    audit.stdout.close()
    assert audit.wait() == 141


def test_the_history_shows_a_removed_receiver_that_missed_a_command_for_everyone(grid):
    grid.init()
    grid.start()
    grid.nodes["receiver-2"].send_signal(signal.SIGSTOP)
    grid.publish("open")
    eventually("the record", lambda: "receiver-2,yes,,no\n" in grid.ok("audit", "monitor"))
    remove(grid, "receiver-2")
    table = grid.ok("audit", "monitor")
    assert "receiver-2" in table


def test_a_gateway_whose_receiver_has_left_a_stream_is_not_the_first_by_the_other_logs(grid):
    plant, master = Plant(grid, "--streams", "2"), BareMaster()
    eventually("a confirmation", lambda: master.set(0) == CONFIRMED)
    rtu = BareRtu(plant)
    master.send(1)
    slow = rtu.take()
    plant.notes.unlink()
    for side in ["rtu", "master"]:
        plant.gateways.pop(side).kill()
    grid.edit('name = "receiver-1"\n', 'name = "receiver-1"\ntakes = ["south"]\n')
    grid.ok("topology", "apply", "--yes", "--all")
    for side, words in [("rtu", SIDES["rtu"]), ("master", SIDES["master"].replace("-1", "-2"))]:
        with (grid / f"{side}.log").open("w") as log:
            grid.process([RANKCAST, "gateway", "iec104", *words.split()], stderr=log)
    rtu = BareRtu(plant)
    eventually("the master's gateway", lambda: "listening" in plant.log("master"))
    master = BareMaster()
    master.send(1)
    again = rtu.take()
    rtu.answer(slow, CONFIRMED | NEGATIVE)
    rtu.answer(again, CONFIRMED)
    eventually("its end", lambda: re.search("by the RTU|for an equal command", plant.log("master")))
    assert "by the RTU" not in plant.log("master")


MASTERS, DISK, NOTES = "the master's gateway", "the receiver's disk", "the notes"


@pytest.mark.parametrize(
    "also", [[], [MASTERS], [DISK], [NOTES], [MASTERS, DISK], [DISK, NOTES], [MASTERS, DISK, NOTES]], ids=str
)
def test_an_answer_from_before_its_gateways_restart_passes_for_no_equal_commands(grid, also):
    plant, master = working_plant(grid)
    rtu = BareRtu(plant)
    master.send(1)
    slow = rtu.take()
    if NOTES in also:
        plant.notes.unlink()
    plant.gateways.pop("rtu").kill()
    if DISK in also:
        grid.kill("receiver-1")
        shutil.rmtree(grid / "receiver-1/data")
        (grid / "receiver-1/consumers").unlink(missing_ok=True)
        grid.start("receiver-1")
        eventually("the receiver", lambda: grid.is_live("receiver-1"))
    with (grid / "rtu.log").open("a") as log:
        grid.process([RANKCAST, "gateway", "iec104", *SIDES["rtu"].split()], stderr=log)
    if MASTERS in also:
        plant.restart("master")
        master = BareMaster()
    rtu, earlier = BareRtu(plant), len(plant.log("master"))
    master.send(1)
    again = rtu.take()
    rtu.answer(slow, CONFIRMED | NEGATIVE)
    rtu.answer(again, CONFIRMED)
    eventually("its end", lambda: re.search("by the RTU|for an equal command", plant.log("master")[earlier:]))
    assert "by the RTU" not in plant.log("master")[earlier:]
    # A restart costs no other command its answer, unless the notes are lost.
    began = time.monotonic()
    master.send(2)
    rtu.answer(rtu.take(), CONFIRMED)
    if NOTES in also:
        eventually("the doubt", lambda: plant.log("master")[earlier:].count("its gateway restarted") == 2)
        time.sleep(began + 64 - time.monotonic())
        # Neither has answered the gateways' tests of its connection.
        master, rtu = BareMaster(), BareRtu(plant)
        master.send(2)
        rtu.answer(rtu.take(), CONFIRMED)
    assert master.answer() == CONFIRMED
