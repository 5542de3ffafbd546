"""Push services, and the bridges to them."""

import base64
import json
import os
import time
from collections.abc import Callable, Sequence
from http.server import BaseHTTPRequestHandler

from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from .network import Network
from .web import make_certificate, serve


class PushService:
    """Takes each push at once, and answers after `delay`. With `names`, it serves HTTPS under those, on port 443."""

    def __init__(self, net: Network, delay: float = 0, names: Sequence[str] = ()) -> None:
        self.pushes: list[tuple[float, str]] = []
        self.delay = delay
        service = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                service.pushes.append((time.monotonic(), self.path))
                time.sleep(service.delay)
                self.send_response(201)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        if names:
            files = make_certificate(net, "push", names)
            self.certificate = files[0]
            serve(net, Handler, files, (net.host, 443))
            return
        self.port = serve(net, Handler).server_port
        self.origin = f"http://127.0.0.1:{self.port}"


def wake_token(endpoint: str) -> str:
    key = ec.generate_private_key(ec.SECP256R1()).public_key()
    point = key.public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)
    return base64.urlsafe_b64encode(point + os.urandom(16) + endpoint.encode()).decode().rstrip("=")


def subscribe(net: Network, device: str, endpoint: str) -> None:
    net.dev(device, "settings", "--wake-token", wake_token(endpoint))


def start_bridge(net: Network, *origins: str) -> str:
    """Gives its `wake_url`."""
    key = net.root / "vapid.key"
    net.op("push-bridge", "key", key)
    options = ["--key", key, "--contact", "mailto:ops@example.org", "--listen", "127.0.0.1:0"]
    options += [f"--allow={origin}" for origin in origins]
    bridge = net.spawn("bridge", net.nodes.program, "--json", "push-bridge", "run", *options)
    assert bridge.stdout
    return str(json.loads(bridge.stdout.readline())["wake_url"])


def network_with_bridges(deploy: Callable[..., Network], origins_of: Callable[[Network], Sequence[str]]) -> Network:
    """A bridge beside each relay, as the manual says. `origins_of` takes the network, and starts the push services."""
    net = deploy(start=False)
    origins = origins_of(net)
    net.found()
    for zone in ("north", "south", "west"):
        net.invite_relay(f"{zone}-0").configure(f'wake_url = "{start_bridge(net, *origins)}"')
    net.nodes.start(*net.nodes.relays)
    net.settle()
    return net
