"""Thin or distant links between zones, and phones whose relay has to forward."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Callable
from typing import Any

from .command import MIB, need
from .library import load, seconds
from .links import Paths, Proxy, shut
from .network import Network


class Distant(Proxy):
    """A path whose bytes each take `latency` seconds, at any rate."""

    def __init__(self, target: str, latency: float) -> None:
        self.latency = latency
        super().__init__(target)

    def _pump(self, source: socket.socket, sink: socket.socket, is_down: bool, opening: bytearray) -> None:
        under_way: queue.Queue[tuple[float, bytes] | None] = queue.Queue(4096)

        def arrive() -> None:
            with contextlib.suppress(OSError):
                for due, data in iter(under_way.get, None):
                    time.sleep(max(0, due - time.monotonic()))
                    sink.sendall(data)
                    self.bytes += len(data)
            shut(sink)

        threading.Thread(target=arrive, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                under_way.put((time.monotonic() + self.latency, data))
        under_way.put(None)


def zone(relay: str) -> str:
    return relay.split("-")[0]


def links_between_zones(
    net: Network, latency: Callable[[str, str], float] | None = None
) -> dict[tuple[str, str], Proxy]:
    """Restarts the relays with a proxy on each path between zones, at full speed. Gives those by (from, to).

    `latency` gives the seconds from one relay to another.
    """

    def path(a: str, b: str) -> Proxy:
        return Distant(net.nodes[b].address, latency(a, b)) if latency else Proxy(net.nodes[b].address)

    relays = net.nodes.relays
    paths = {(a, b): path(a, b) for a in relays for b in relays if zone(a) != zone(b)}
    for relay in relays:
        routes = [f'"{net.nodes[b].address}" = "{via.address}"\n' for (a, b), via in paths.items() if a == relay]
        with net.nodes[relay].settings.open("a") as settings:
            settings.write("\n[routes]\n" + "".join(routes))
        net.nodes.restart(relay)
        time.sleep(1)
        net.settle()
    return paths


def thin(paths: dict[tuple[str, str], Proxy], bytes_per_second: int | None) -> None:
    for path in paths.values():
        path.bytes_per_second = bytes_per_second


def phones_next_door(net: Network, count: int) -> tuple[str, list[tuple[Any, Paths]]]:
    """Gives the relay in the north that has the mailbox of `hq`, and phones at the other one, each with its paths."""
    net.pair("ana", "hq", zone="north")
    net.send("ana", "hq", "hello")
    time.sleep(2)
    neighbour, holder = sorted(("north-0", "north-1"), key=lambda name: net.relay(name)["bundles"])
    phones: list[tuple[Any, Paths]] = []
    for name in (f"p{n}" for n in range(30) if len(phones) < count):
        net.add(name, mission=f"team-{name}", zone="north")
        net.grant(name, "hq")
        phone = load(net, name, paths := Paths(net))
        phone.sync(seconds(10))
        if max(paths, key=lambda address: paths[address].bytes) == net.nodes[neighbour].address:
            phones.append((phone, paths))
    need(len(phones) == count, "too few phones are at the other relay")
    return holder, phones


def take_down(net: Network, relay: str) -> None:
    net.op("relay", "maintenance", relay)
    net.nodes.stop(relay)
    time.sleep(2)


def mib_by_relay(net: Network, paths: Paths) -> dict[str, int]:
    return {net.nodes.at(address): path.bytes // MIB for address, path in paths.items() if path.bytes > MIB}
