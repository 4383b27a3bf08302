"""Lines with a delay, a rate and a loss, between the addresses of one network namespace.

The kernel routes their packets through a TUN device, and a thread hands each back when it is due.
"""

import fcntl
import heapq
import itertools
import os
import random
import select
import socket
import struct
import threading
import time
from contextlib import ExitStack
from dataclasses import dataclass

from grid import sh

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
QUEUE_S = 0.2


@dataclass
class Line:
    """One direction."""

    delay_ms: float = 0
    kbit: float = float("inf")
    loss: float = 0
    free_at: float = 0


class Lines:
    def __init__(self, network: str, stack: ExitStack) -> None:
        self.lines: dict[bytes, Line] = {}
        self.device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        stack.callback(os.close, self.device)
        fcntl.ioctl(self.device, TUNSETIFF, struct.pack("16sH", b"lines", IFF_TUN | IFF_NO_PI))
        sh(
            "ip link set lines up",
            f"ip address add {network} dev lo",
            "echo 1 > /proc/sys/net/ipv4/conf/lines/accept_local",
            "echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter > /dev/null",
            "ip route add default dev lines table 7",
            "ip rule add preference 20 lookup local",
            "ip rule delete preference 0",
        )
        self.stopped = threading.Event()
        thread = threading.Thread(target=self.carry)
        thread.start()
        stack.callback(thread.join)
        stack.callback(self.stopped.set)

    def set(self, a: str, b: str, **conditions: float) -> None:
        """Puts a line between two addresses, or changes it."""
        for near, far in (a, b), (b, a):
            key = socket.inet_aton(near) + socket.inet_aton(far)
            is_new = key not in self.lines
            self.lines[key] = Line(**conditions)
            if is_new:
                sh(f"ip rule add preference 10 iif lo from {near} to {far} lookup 7")

    def carry(self) -> None:
        crossing: list[tuple[float, int, bytes]] = []
        order, chance = itertools.count(), random.Random(1)
        while not self.stopped.is_set():
            wait = min(crossing[0][0] - time.monotonic(), 0.1) if crossing else 0.1
            if select.select([self.device], [], [], max(wait, 0))[0]:
                packet, now = os.read(self.device, 65536), time.monotonic()
                line = self.lines.get(packet[12:20])
                if line and line.free_at < now + QUEUE_S:
                    line.free_at = max(line.free_at, now) + 8 * len(packet) / (1e3 * line.kbit)
                    if chance.random() >= line.loss:
                        heapq.heappush(crossing, (line.free_at + line.delay_ms / 1e3, next(order), packet))
            while crossing and crossing[0][0] <= time.monotonic():
                os.write(self.device, heapq.heappop(crossing)[2])
