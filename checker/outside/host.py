"""Runs one host's nodes and recorders, and holds them to the schedule. It can go on after a power cut."""

import json
import multiprocessing
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from . import commanding, conditions, recorders, schedule, wires
from .mesh import MONITORS, UPLINKS, Mesh
from .nodes import Node
from .records import Journal, only, read

DRAIN = 45
"""How long after the last fault everything must have been delivered."""
BACKUP_AGE = 5
TICK = 0.25


def _apart(recorder: Callable[..., None], *arguments: object) -> None:
    """Linux can share processors out by session, and each node has one of its own."""
    os.setsid()
    recorder(*arguments)


class Host:
    def __init__(
        self,
        binary: Path,
        deployment: Path,
        index: int,
        work: Path,
        records: Path,
        node_cores: str | None,
        link_cores: list[int],
    ) -> None:
        self.mesh = mesh = Mesh.load(deployment)
        self._binary, self._index, self._work, self._records = binary, index, work, records
        names = [name for name in mesh.roles if mesh.host(name) == index]
        self._path = records / "hosts" / f"{index}.jsonl"
        past, self._log = read(self._path), Journal(self._path)
        for name in names if past else []:
            self._log.add("down", at=past[-1]["at"], until=past[-1]["at"] + 2 * TICK, node=name, how="power")
        mesh.save(records)
        shutil.copy(deployment / "topology.signed", records)
        plan = json.loads(self._rankcast("plan", deployment, "--json").stdout)
        self._log.add("planned", turns=max(stream["turns"] for stream in plan["streams"]))
        self._history = deployment / "history"
        program = [*(["taskset", "-c", node_cores] if node_cores else []), str(binary)]
        self._nodes = {name: Node(name, program, deployment, work, records, self._log) for name in names}
        self._wires = wires.Wires(mesh)
        if mesh.emulated:
            conditions.start(mesh.conditions, link_cores, self._log)
            wires.divert(conditions.DEVICE)
        self._log.add("cuts", wires=[], host=index, since=time.time())
        self._faults, self._lies = schedule.faults(mesh), schedule.lies(mesh)
        self._done: set[schedule.Fault] = set()
        self._takeovers: list[subprocess.Popen[bytes]] = []

    def run(self, zero: float) -> None:
        self._log.add("begin", zero=zero)
        self._hold(zero)
        self._start_recorders(zero)
        end, tick = zero + self.mesh.duration, 0.0
        counted = time.time() > zero or schedule.VICTIM not in self._nodes
        try:
            while (now := time.time()) < end + DRAIN:
                self._hold(zero)
                if now > tick + TICK:
                    tick = now
                    self._look_at_nodes()
                    if not counted and now > zero + schedule.CALM:
                        counted = True
                        self._ask_for_counters(schedule.VICTIM)
                    if now > end + 6 and self._drained():
                        break
                time.sleep(0.02)
            self._ask_monitors()
            self._verify_saved_batches()
            self._log.add("end")
        finally:
            for child in multiprocessing.active_children():
                child.kill()
            for takeover in self._takeovers:
                takeover.kill()
            for node in self._nodes.values():
                node.kill()

    def _look_at_nodes(self) -> None:
        self._log.add("alive")
        for name, node in self._nodes.items():
            node.copy_events()
            node.note_memory()
            node.note_processor()
            if self.mesh.roles[name] == "keeper":
                self._log.add("disk", node=name, bytes=node.disk_use())

    def _start_recorders(self, zero: float) -> None:
        def start(recorder: Callable[..., None], *arguments: object) -> None:
            multiprocessing.Process(
                target=_apart, args=(recorder, self.mesh, *arguments), daemon=True
            ).start()

        receivers = [receiver for receiver in UPLINKS if receiver in self._nodes]
        if self.mesh.commands:
            for stream in (stream for stream in self.mesh.streams if stream.sources[0] in self._nodes):
                start(commanding.command, stream, self._work, self._records, zero)
            for receiver in receivers:
                start(commanding.consume, receiver, self._work, self._records)
            return
        for stream in self.mesh.streams:
            for publisher in ["bulk", "hasty"] if stream.sources[0] in self._nodes else []:
                start(recorders.publish, stream, publisher, self._work, self._records, zero)
        for receiver in receivers:
            start(recorders.subscribe, receiver, self._work, self._records)
        if len(receivers) > 1:
            start(recorders.roam, receivers[:4], self._work, self._records)
        for receiver in self._nodes.keys() & recorders.SLOW:
            start(recorders.read_slowly, receiver, self._work, self._records)
        start(recorders.join_late, self._index, self._work, self._records)

    def _hold(self, zero: float) -> None:
        """Makes the host what the schedule says that it is now."""
        now = time.time() - zero
        active = [fault for fault in self._faults if fault.start <= now < fault.end]
        cut = {wire for fault in active for wire in fault.wires if wire[0] in self._nodes}
        if cut != self._wires.cut:
            since = time.time()
            self._wires.set(cut)
            self._log.add("cuts", wires=sorted(cut), host=self._index, since=since)
        for fault in self._faults:
            if fault.node in self._nodes and fault not in self._done:
                self._once(fault, now)
        for name, node in self._nodes.items():
            kinds = [fault.kind for fault in active if fault.node == name]
            if kills := [kind for kind in kinds if kind in schedule.KILLS]:
                node.kill(kills[0])
            elif "pause" in kinds:
                node.pause()
            else:
                node.run([lie for lie in self._lies if lie.relay == name], self.mesh.seed, zero)

    def _once(self, fault: schedule.Fault, now: float) -> None:
        node = self._nodes[fault.node]
        if fault.kind == "old" and fault.start - BACKUP_AGE <= now < fault.start:
            self._done.add(fault)
            node.back_up()
        elif fault.kind == "takeover" and fault.start <= now < fault.end + 1:
            self._done.add(fault)
            self._log.add("takeover", node=fault.node)
            with (self._records / "takeovers.log").open("ab") as output:
                command = [self._binary, Path("takeover"), node.folder]
                self._takeovers.append(subprocess.Popen(command, stdout=output, stderr=output))

    def _drained(self) -> bool:
        """Several hosts cannot tell, so they wait the whole time."""
        if len(self.mesh.hosts) > 1:
            return False
        last = {stream.name: 0 for stream in self.mesh.streams}
        for path in (self._records / "publishers").iterdir():
            lines, stream = read(path), path.name.split(".")[0]
            if not any(only(lines, "done", "failed")):
                return False
            last[stream] = max([last[stream], *(ack["seq"] or 0 for ack in only(lines, "ack"))])
        for receiver in UPLINKS:
            batches = only(read(self._records / "subscribers" / f"{receiver}.jsonl"), "batch")
            reached = {batch["stream"]: batch["seq"] for batch in batches}
            if any(reached.get(stream, 0) < seq for stream, seq in last.items()):
                return False
        return True

    def _ask_for_counters(self, node: str) -> None:
        status = self._rankcast("status", self._work / node, "--json")
        for own in json.loads(status.stdout)["nodes"] if status.returncode == 0 else []:
            self._log.add("counters", node=node, counters=own["counters"])

    def _verify_saved_batches(self) -> None:
        """Tries each header with its batch, and with one bit of that changed."""
        altered = self._work / "altered.batch"
        for header in sorted(self._records.glob("saved/*.header")):
            batch = header.with_suffix(".batch")
            payload = batch.read_bytes()
            altered.write_bytes(payload[:-1] + bytes([payload[-1] ^ 1]))
            true, false = (
                self._rankcast("verify", path, "--header", header, "--topology", self._records).returncode
                for path in (batch, altered)
            )
            self._log.add("verified", file=batch.name, holds=true == 0, altered_holds=false == 0)

    def _ask_monitors(self) -> None:
        for monitor in self._nodes.keys() & MONITORS:
            status = self._rankcast("status", self._work / monitor, "--json")
            shown = json.loads(status.stdout) if status.returncode == 0 else {}
            self._log.add(
                "status", node=monitor, named=shown.get("named", []), suspected=shown.get("suspected", [])
            )
            for proof in (self._work / monitor / "data").glob("proof-*"):
                check = self._rankcast("proof", "verify", proof, "--topology", self._records)
                said = check.stdout + check.stderr
                self._log.add("proof", node=monitor, file=proof.name, holds=check.returncode == 0, said=said)
            self._check_progress(monitor)

    def _check_progress(self, monitor: str) -> None:
        events = self._rankcast("events", self._work / monitor, "--only", "progress").stdout
        check = self._rankcast("proof", "progress", "--history", self._history, given=events)
        by = sorted({json.loads(line)["by"] for line in events.splitlines()})
        self._log.add("progress", node=monitor, by=by, holds=check.returncode == 0, said=check.stderr)

    def _rankcast(self, *arguments: str | Path, given: str = "") -> subprocess.CompletedProcess[str]:
        return subprocess.run([self._binary, *arguments], input=given, capture_output=True, text=True)
