"""No command is carried out late, twice or at the wrong place, and no answer is untrue."""

import os
import random
import signal
import socket
import struct
import threading
import time
from contextlib import suppress

from grid import eventually, sh
from test_iec104 import CONFIRMED, NEGATIVE, SIDES, BareMaster, Plant


def test_a_command_that_waited_for_a_paused_gateway_is_stale(grid):
    plant, master = Plant(grid), BareMaster()
    eventually("a confirmation", lambda: master.set(1) == CONFIRMED)
    plant.gateways["master"].send_signal(signal.SIGSTOP)
    os.waitpid(plant.gateways["master"].pid, os.WUNTRACED)
    master.send(2)
    (unaccepted := BareMaster()).send(2)
    time.sleep(5)
    plant.gateways["master"].send_signal(signal.SIGCONT)
    assert master.answer() == unaccepted.answer() == CONFIRMED | NEGATIVE
    time.sleep(4)
    assert master.set(3) == CONFIRMED, "an idle connection ages no command"
    assert plant.operated == [1, 3]


def test_a_command_does_not_wait_in_tcp_for_the_rtus_cable(grid):
    plant, master = Plant(grid), BareMaster()
    eventually("a confirmation", lambda: master.set(1) == CONFIRMED)
    time.sleep(1)
    sh(
        "nft add table ip cut",
        "nft 'add chain ip cut in { type filter hook input priority 0; }'",
        "nft add rule ip cut in tcp dport 2405 drop",
    )
    master.send(2)
    time.sleep(5)
    sh("nft delete table ip cut")
    time.sleep(4)
    assert plant.operated == [1]
    eventually("a confirmation", lambda: BareMaster().set(3) == CONFIRMED)


def test_each_master_gets_the_answer_to_its_own_command_for_an_object(grid):
    plant = Plant(grid)
    eventually("a confirmation", lambda: BareMaster().set(0) == CONFIRMED)
    plant.rtu.stop()
    rtu, _ = socket.create_server(("127.0.0.1", 2405)).accept()
    rtu.settimeout(30)
    frames = rtu.makefile("rb")
    frames.read(6)
    rtu.sendall(b"\x68\x04\x0b\0\0\0")
    eventually("the new RTU", lambda: plant.log("rtu").count("connected to") == 2)
    masters, commands = [BareMaster(), BareMaster()], []
    for value, master in enumerate(masters):
        master.send(value)
        while not (asdu := frames.read(frames.read(2)[1])[4:]):
            pass
        commands.append(asdu)
    # It is busy with the first, so it refuses the second at once.
    for sent, (asdu, cause) in enumerate([(commands[1], CONFIRMED | NEGATIVE), (commands[0], CONFIRMED)]):
        rtu.sendall(struct.pack("<BBHH", 0x68, 18, 2 * sent, 4) + asdu[:2] + bytes([cause]) + asdu[3:])
    assert [master.answer() for master in masters] == [CONFIRMED, CONFIRMED | NEGATIVE]


def test_a_station_is_at_one_receiver_and_not_at_a_group(grid):
    grid.init()
    grid.start()
    (grid / "stations.csv").write_text("common_address,receiver\n1,all")
    done = grid.run("gateway", "iec104", *SIDES["master"].split(), under=["timeout", "15"])
    assert "stations.csv:2: " in done.stderr


def test_kills_pauses_cuts_and_a_takeover_under_load(grid):
    plant, sent, answers, late, done = Plant(grid), {}, {}, [], threading.Event()
    plant.on_operate = lambda: late.append(time.monotonic() - sent[plant.operated[-1]])
    grid.load(30)

    def command(values):
        while not done.wait(0.05):
            with suppress(OSError):
                master = BareMaster()
                master.socket.settimeout(8)
                while not done.wait(0.02):
                    sent[value := next(values)] = time.monotonic()
                    answers[value] = master.set(value)

    def pause(process):
        process.send_signal(signal.SIGSTOP)
        time.sleep(5)
        process.send_signal(signal.SIGCONT)

    def restart(name):
        grid.kill(name)
        grid.start(name)

    def cut(_):
        sh("nft 'table ip cut { chain in { type filter hook input priority 0; meta l4proto udp drop; }; }'")
        time.sleep(5)
        sh("nft delete table ip cut")

    def take_over(standby):
        grid.kill("source-1")
        grid.ok("takeover", standby)

    faults = [
        (pause, it) for it in [*plant.gateways.values(), *map(grid.nodes.get, ["source-1", "receiver-1"])]
    ]
    random.shuffle(faults)
    faults += [(restart, name) for name in ["receiver-1", "relay-1", "keeper-1", "source-1"]]
    faults += [(plant.restart, side) for side in SIDES] + [(cut, None), (take_over, "standby-1")]
    masters = [threading.Thread(target=command, args=[iter(range(at, 1 << 23, 4))]) for at in range(4)]
    grid.stack.callback(done.set)
    for master in masters:
        master.start()
    for fault, victim in [*faults, (time.sleep, 0)]:
        enough = len(plant.operated) + 20
        eventually("more commands", lambda enough=enough: len(plant.operated) > enough)
        fault(victim)
    done.set()
    for master in masters:
        master.join()
    operated = set(plant.operated)
    print(f"{len(sent)} sent, {len(answers)} answered, {len(operated)} operated within {max(late):.1f} s")
    assert len(operated) == len(plant.operated)
    assert all((cause == CONFIRMED) == (value in operated) for value, cause in answers.items())
    assert max(late) < 4
