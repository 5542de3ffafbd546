"""Sets this machine's clock to the first host's, since the checkers compare times across machines."""

import socket
import time
from contextlib import suppress

from layout import CLOCK_PORT, HERE, HOSTS

QUIET_SECONDS, PROBES = 6, 200


def align() -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        if HOSTS[0] == HERE:
            tell_time(link)
            return
        link.settimeout(0.1)
        offset, _ = measure(link)
        time.clock_settime(time.CLOCK_REALTIME, time.time() + offset)
        left, round_trip = measure(link)
        print(f"was {offset * 1e3:.1f} ms off, now {left * 1e3:.1f}, round trip {round_trip * 1e3:.1f}")


def tell_time(link: socket.socket) -> None:
    link.bind(("0.0.0.0", CLOCK_PORT))
    link.settimeout(QUIET_SECONDS)
    with suppress(TimeoutError):
        while True:
            asked_at, caller = link.recvfrom(64)
            link.sendto(b"%b %f" % (asked_at, time.time()), caller)


def measure(link: socket.socket) -> tuple[float, float]:
    """The offset and the round trip of the quickest probe."""
    probes: list[tuple[float, float]] = []
    while len(probes) < PROBES:
        link.sendto(b"%f" % time.time(), (HOSTS[0].name, CLOCK_PORT))
        with suppress(TimeoutError):
            asked_at, told = map(float, link.recv(64).split())
            round_trip = time.time() - asked_at
            probes.append((told - asked_at - round_trip / 2, round_trip))
    return min(probes, key=lambda probe: probe[1])
