"""A host that is a radio link away. Unlike a proxy, the link acknowledges nothing before it has arrived."""

import collections
import contextlib
import fcntl
import os
import select
import struct
import subprocess
import threading
import time

from .deployment import Deployment

# From linux/if_tun.h.
CREATE_DEVICE, PLAIN_TUNNEL = 0x400454CA, 0x1001
QUEUE_SECONDS = 0.3


class Radio:
    """It moves the network, which must not be set up yet, off loopback. `there` runs a command on the far host."""

    def __init__(self, net: Deployment, round_trip: float, bytes_per_second: float = 1e9) -> None:
        self.round_trip, self.bytes_per_second, self.is_dark = round_trip, bytes_per_second, False
        host = net.spawn("far", "unshare", "--net", "sh", "-c", "echo; exec cat")
        assert host.stdout
        host.stdout.readline()
        self.there = ["nsenter", "--target", str(host.pid), "--net"]
        subnet, ends = ".".join(net.host.split(".")[1:3]), []
        for side, place in ((1, []), (2, self.there)):
            name = f"to{subnet}.{side}"
            ends.append(os.open("/dev/net/tun", os.O_RDWR))
            fcntl.ioctl(ends[-1], CREATE_DEVICE, struct.pack("16sH", name.encode(), PLAIN_TUNNEL))
            if place:
                subprocess.run(["ip", "link", "set", name, "netns", str(host.pid)], check=True)
            subprocess.run([*place, "ip", "address", "add", f"10.{subnet}.{side}/24", "dev", name], check=True)
            subprocess.run([*place, "ip", "link", "set", name, "up"], check=True)
        net.host = f"10.{subnet}.1"
        for way in (ends, ends[::-1]):
            threading.Thread(target=self._carry, args=way, daemon=True).start()

    def _carry(self, source: int, sink: int) -> None:
        packets: collections.deque[tuple[float, bytes]] = collections.deque()
        free_at = 0.0
        with contextlib.suppress(OSError):
            while True:
                patience = max(0, packets[0][0] - time.monotonic()) if packets else None
                if select.select([source], [], [], patience)[0]:
                    packet, now = os.read(source, 2000), time.monotonic()
                    if not self.is_dark and free_at - now < QUEUE_SECONDS:
                        free_at = max(free_at, now) + len(packet) / self.bytes_per_second
                        packets.append((free_at + self.round_trip / 2, packet))
                while packets and packets[0][0] <= time.monotonic():
                    os.write(sink, packets.popleft()[1])
