"""Links that are slow, stall or break, and a server that takes wake-up calls."""

import contextlib
import http.server
import queue
import socket
import threading
import time

from .deployment import Deployment
from .nodes import host_and_port


class Proxy:
    """A path to one server."""

    def __init__(self, target: str, delay: float = 0, bytes_per_second: int | None = None) -> None:
        self.target, self.delay, self.bytes_per_second = host_and_port(target), delay, bytes_per_second
        self.bytes = self.bytes_down = 0
        self.is_cut = False
        # It holds the bytes of each connection whose first ones contain this, such as a TLS protocol's name.
        self.stalls: bytes | None = None
        # Nothing reaches the server any more once this many bytes have come from it.
        self.uplink_dies_after: int | None = None
        self._ends: list[socket.socket] = []
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def stall(self) -> None:
        self.stalls = b""

    def cut(self) -> None:
        self.is_cut = True
        while self._ends:
            shut(self._ends.pop())

    def mend(self) -> None:
        self.is_cut, self.stalls = False, None

    def _accept(self) -> None:
        while True:
            near = self._listener.accept()[0]
            try:
                if self.is_cut:
                    raise ConnectionRefusedError
                far = socket.create_connection(self.target)
            except OSError:
                near.close()
                continue
            opening = bytearray()
            for source, sink in ((near, far), (far, near)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self._ends.append(source)
                threading.Thread(target=self._pump, args=(source, sink, source is far, opening), daemon=True).start()

    def _pump(self, source: socket.socket, sink: socket.socket, is_down: bool, opening: bytearray) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(4096 if self.bytes_per_second else 1 << 20):
                if not opening:
                    opening += data
                time.sleep(self.delay + (len(data) / self.bytes_per_second if self.bytes_per_second else 0))
                while (stalls := self.stalls) is not None and stalls in opening:
                    time.sleep(0.02)
                self.bytes_down += len(data) * is_down
                if is_down or self.uplink_dies_after is None or self.bytes_down <= self.uplink_dies_after:
                    sink.sendall(data)
                    self.bytes += len(data)
        shut(sink)
        with contextlib.suppress(ValueError):
            self._ends.remove(source)


class WithoutDetours(Proxy):
    """A path to a peer, which ends each attempt to reach the authority through that peer."""

    def _pump(self, source: socket.socket, sink: socket.socket, is_down: bool, opening: bytearray) -> None:
        with contextlib.suppress(OSError):
            if not is_down and b"postern-detour/1" in source.recv(4096, socket.MSG_PEEK):
                shut(sink)
        super()._pump(source, sink, is_down, opening)


def shut(end: socket.socket) -> None:
    with contextlib.suppress(OSError):
        end.shutdown(socket.SHUT_RDWR)


class Paths(dict[str, Proxy]):
    """A device's paths to every relay."""

    def __init__(self, net: Deployment, delay: float = 0, bytes_per_second: int | None = None) -> None:
        addresses = (net.nodes[name].address for name in net.nodes.relays)
        super().__init__({address: Proxy(address, delay, bytes_per_second) for address in addresses})

    @property
    def routes(self) -> dict[str, str]:
        return {address: proxy.address for address, proxy in self.items()}

    @property
    def bytes(self) -> int:
        return sum(proxy.bytes for proxy in self.values())


def route(net: Deployment, relay: str, targets: list[str], detours: bool = True) -> list[Proxy]:
    """Restarts the relay with a proxy on its path to each of those nodes."""
    paths = {net.nodes[name].address: Proxy(net.nodes[name].address) for name in targets}
    peers = [] if detours else [net.nodes[name].address for name in net.nodes.relays if name != relay]
    routes = {address: WithoutDetours(address) for address in peers} | paths
    with net.nodes[relay].settings.open("a") as settings:
        settings.write("\n[routes]\n" + "".join(f'"{to}" = "{via.address}"\n' for to, via in routes.items()))
    net.nodes.restart(relay)
    time.sleep(1)
    net.settle()
    return list(paths.values())


def route_to_authority(net: Deployment, *relays: str) -> list[Proxy]:
    """The only paths of those relays to the authority: they have none through a peer."""
    return [path for relay in relays for path in route(net, relay, net.nodes.authorities, detours=False)]


def isolate(net: Deployment, relay: str) -> list[Proxy]:
    """The paths whose cut leaves the relay to its phones."""
    inward = [path for peer in net.nodes.relays if peer != relay for path in route(net, peer, [relay])]
    return inward + route(net, relay, [name for name in net.nodes if name != relay])


def wake_calls(
    net: Deployment, answers_after: float = 0, status: int = 201, pause: int | None = None, host: str = "127.0.0.1"
) -> queue.Queue[float]:
    """Restarts the relays with a push bridge, and gives the times of its calls."""
    calls: queue.Queue[float] = queue.Queue()

    class Bridge(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            calls.put(time.monotonic())
            time.sleep(answers_after)
            self.send_response(status)
            if pause:
                self.send_header("Retry-After", str(pause))
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    bridge = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Bridge)
    threading.Thread(target=bridge.serve_forever, daemon=True).start()
    for relay in net.nodes.relays:
        net.nodes[relay].configure(f'wake_url = "http://{host}:{bridge.server_port}/{{token}}"')
        net.nodes.restart(relay)
        time.sleep(1)
        net.settle()
    return calls
