"""Loses, delays, reorders, repeats and damages datagrams, on their way through a TUN device."""

import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import struct
import time
from dataclasses import dataclass, field
from pathlib import Path

from .records import Journal

DEVICE = "rankcast-links"
LATE_MS = 10
_WORKERS = 3
"""Where they share the nodes' cores. Each carries about 35,000 packets a second."""
_TICK = 0.0005
_READS = 256
"""Between deliveries, so that a burst does not make those late."""
_HEADERS = 28
"""Of IPv4 and UDP. The last two bytes are UDP's checksum, and zeros there turn it off."""
_TUNSETIFF, _TUN, _MULTI_QUEUE, _NO_PACKET_INFO = 0x400454CA, 0x0001, 0x0100, 0x1000


@dataclass(frozen=True)
class Conditions:
    """What every link does to each packet, in each direction."""

    delay_ms: float = field(default=0, metadata={"help": "the least one-way delay"})
    jitter_ms: float = field(default=0, metadata={"help": "the most that is added at random, which reorders"})
    loss: float = field(default=0, metadata={"help": "the share of packets lost"})
    late: float = field(default=0, metadata={"help": f"the share held {LATE_MS} ms longer"})
    repeated: float = field(default=0, metadata={"help": "the share that arrive twice"})
    flipped: float = field(
        default=0, metadata={"help": "the share with a bit flipped, which UDP's checksum finds"}
    )
    damaged: float = field(
        default=0, metadata={"help": "the share with a bit flipped, and no checksum to find it"}
    )

    @property
    def ruined(self) -> float:
        """The share of packets that are of no use."""
        return 1 - (1 - self.loss) * (1 - self.flipped) * (1 - self.damaged)

    def fate(self, packet: bytes, rng: random.Random) -> list[tuple[float, bytes]]:
        """The copies that arrive, each with its delay in seconds."""
        if rng.random() < self.loss:
            return []
        unchecked = rng.random() < self.damaged
        if (unchecked or rng.random() < self.flipped) and len(packet) > _HEADERS:
            spoiled = bytearray(packet)
            if unchecked:
                spoiled[_HEADERS - 2 : _HEADERS] = bytes(2)
            spoiled[rng.randrange(_HEADERS, len(packet))] ^= 1 << rng.randrange(8)
            packet = bytes(spoiled)
        copies = [(self._delay(rng), packet)]
        if rng.random() < self.repeated:
            copies.append((self._delay(rng), packet))
        return copies

    def _delay(self, rng: random.Random) -> float:
        return (self.delay_ms + rng.random() * self.jitter_ms + LATE_MS * (rng.random() < self.late)) / 1000


def start(conditions: Conditions, cores: list[int], log: Journal) -> None:
    """Makes the device. The kernel deals its flows among the workers, of which each of `cores` has one."""
    for _ in range(len(cores) or _WORKERS):
        queue = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        flags = _TUN | _MULTI_QUEUE | _NO_PACKET_INFO
        fcntl.ioctl(queue, _TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), flags))
        multiprocessing.Process(target=_carry, args=(conditions, cores, queue, log), daemon=True).start()
        os.close(queue)
    # What comes back from the device bears this host's own address.
    for setting, value in [(f"{DEVICE}/accept_local", 1), (f"{DEVICE}/rp_filter", 0), ("all/rp_filter", 0)]:
        Path("/proc/sys/net/ipv4/conf", setting).write_text(str(value))


def _carry(conditions: Conditions, cores: list[int], queue: int, log: Journal) -> None:
    """Each second it records how many packets it took, and how far behind it fell."""
    os.sched_setaffinity(0, cores or os.sched_getaffinity(0))
    rng = random.Random()
    waiting: list[tuple[float, int, bytes]] = []
    order = itertools.count()
    packets, overdue, noted = 0, 0.0, time.monotonic()
    emptied = noted
    while True:
        now, taken = time.monotonic(), 0
        try:
            while taken < _READS:
                for delay, packet in conditions.fate(os.read(queue, 2048), rng):
                    heapq.heappush(waiting, (now + delay, next(order), packet))
                taken += 1
        except BlockingIOError:
            emptied = now
        overdue = max(overdue, now - emptied)
        packets += taken
        if waiting:
            overdue = max(overdue, now - waiting[0][0])
        while waiting and waiting[0][0] <= now:
            os.write(queue, heapq.heappop(waiting)[2])
        if now > noted + 1:
            log.add("carried", packets=packets, overdue=overdue)
            packets, overdue, noted = 0, 0.0, now
        if taken < _READS:
            time.sleep(_TICK)
