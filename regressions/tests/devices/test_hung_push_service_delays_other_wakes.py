"""While one push service hangs, an urgent order to the fleet wakes the phones of a healthy one late.

Promise: docs/phones.md: relays "call once mail has waited for a second", and crates/push/src/lib.rs gives each
service its own calls, "so that one that hangs holds up no other". With three relays and 300 phones at each service,
the last healthy wake took 75 s. It took 3 s when the other service refused at once.

Cause: crates/relay-node/src/webhook.rs has 16 callers for all services. The bridge keeps each one waiting
(crates/push/src/lib.rs) until the relay gives up after 4 s, however often that service has hung.
"""

import base64
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from harness.command import wait_for
from harness.network import side_by_side

PHONES = 400


class Service(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, hangs):
        super().__init__(("127.0.0.1", 0), Handler)
        self.hangs, self.woken, self.origin = hangs, set(), f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        if self.server.hangs:
            return time.sleep(60)
        self.server.woken.add(self.path)
        self.send_response(201)
        self.send_header("Content-Length", "0")
        return self.end_headers()

    def log_message(self, *_):
        pass


@pytest.mark.bug("wake-1")
def test_phones_of_a_healthy_push_service_are_woken_at_once(net, control):
    healthy, other = services = Service(hangs=False), Service(hangs=not control)
    net.op("push-bridge", "key", net.root / "vapid.key")
    options = ("--key", net.root / "vapid.key", "--contact", "mailto:ops@example.org", "--listen", "127.0.0.1:0")
    allowed = (f"--allow={healthy.origin}", f"--allow={other.origin}")
    for relay in net.nodes.relays:
        bridge = net.spawn("bridge", net.nodes.program, "--json", "push-bridge", "run", *options, *allowed)
        net.nodes[relay].configure(f'wake_url = "{json.loads(bridge.stdout.readline())["wake_url"]}"')
        net.nodes.restart(relay)
        time.sleep(1)
        net.settle()
    key = ec.generate_private_key(ec.SECP256R1()).public_key()
    keys = key.public_bytes(Encoding.X962, PublicFormat.UncompressedPoint) + bytes(16)

    def subscribe(phone):
        token = base64.urlsafe_b64encode(keys + f"{services[phone % 2].origin}/{phone}".encode())
        net.dev(f"phone-{phone}", "settings", "--wake-token", token.decode().rstrip("="))

    net.join(net.import_devices("hq,ridge", *(f"phone-{phone},ridge" for phone in range(PHONES))))
    side_by_side(subscribe, range(PHONES), 3)
    net.op("mission", "set", "everyone", "--members", "all", "--talk", "announce")
    net.op("mission", "join", "everyone", "hq", "--lead")
    time.sleep(3)

    net.order("hq", "everyone", "Leave the valley", "--urgent")
    wait_for(lambda: len(healthy.woken) == PHONES // 2, 20)
    woken = len(healthy.woken)
    assert woken == PHONES // 2
