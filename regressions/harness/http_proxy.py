"""A proxy that tunnels by HTTP's CONNECT."""

import contextlib
import socket
import threading
import time
from collections.abc import Callable, Mapping

from .links import shut
from .network import Network
from .nodes import host_and_port


def start_proxy(net: Network, answer: Callable[[bytes], bytes], routes: Mapping[str, str] = {}) -> int:
    """Gives its port. `answer` takes a request's head, and gives the reply. After a 200 it opens the tunnel."""
    listener = socket.create_server(("127.0.0.1", 0))
    net.cleanups.callback(listener.close)

    def pump(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        shut(sink)

    def tunnel(near: socket.socket) -> None:
        with contextlib.suppress(OSError):
            head = b""
            while not head.endswith(b"\r\n\r\n"):
                if not (byte := near.recv(1)):
                    return
                head += byte
            near.sendall(reply := answer(head))
            if b" 200 " not in reply:
                shut(near)
                return
            target = head.split()[1].decode()
            far = socket.create_connection(host_and_port(routes.get(target, target)))
            threading.Thread(target=pump, args=(near, far), daemon=True).start()
            pump(far, near)

    def accept() -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=tunnel, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return int(listener.getsockname()[1])


def distant_proxy(net: Network, delay: float) -> str:
    """The URL of a proxy that takes so long to connect to a node. It stands for a phone's first round trips."""

    def answer(_: bytes) -> bytes:
        time.sleep(delay)
        return b"HTTP/1.1 200 OK\r\n\r\n"

    return f"http://127.0.0.1:{start_proxy(net, answer)}"
