"""A phone whose subscription is under another key keeps `status` at `wakes_failing`, while other wakes go through.

Promise: dead tokens do not keep `status` from being well (crates/relay/src/wake/endpoint.rs), which operators
wait for between the reboots of two zones (docs/run-a-network.md). That was mended for one 403, as wake-4.

Cause: `status_for_relay` (crates/push/src/lib.rs) answers 502, which a relay takes for a broken webhook, and repeats
every 15 s for as long as that phone's mail waits. It does so in three cases:
- Mozilla's service says 401 of such a subscription (`VapidError` in autopush's error.rs), and Apple's 400.
- A second phone gets 403. The two then take turns, and end the service's standing (crates/push/src/standing.rs).
- The bridge has had no push accepted since its start, as beside a mailbox's later custodians in a small fleet.

Control: the service says 410, that the subscription has ended.
"""

import time
import tomllib
import urllib.request
from http.server import BaseHTTPRequestHandler

import pytest

from harness.command import need, wait_for
from harness.push import network_with_bridges, subscribe, wake_token
from harness.web import serve

# The stale phones, the service's answer, and whether each bridge has had a push accepted.
CASES = {
    "mozilla": (["ben"], 401, b'{"code": 401, "errno": 109, "message": "VAPID public key mismatch"}', True),
    "apple": (["ben"], 400, b'{"reason": "VapidPkHashMismatch"}', True),
    "two-phones": (["ben", "dee"], 403, b"", True),
    "idle-bridge": (["ben"], 403, b"", False),
}


@pytest.mark.bug("wake-970")
@pytest.mark.parametrize("case", CASES)
def test_status_is_well_though_a_subscription_is_stale(deploy, control, case):
    stale, refusal, reason, has_each_pushed = CASES[case]
    pushes, origins = [], []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            status, body = (201, b"") if self.path[1:] not in stale else (410, b"") if control else (refusal, reason)
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)
            pushes.append(self.path[1:])

        def log_message(self, *_):
            pass

    def start(net):
        origins.append(f"http://127.0.0.1:{serve(net, Handler).server_port}")
        return origins

    net = network_with_bridges(deploy, start)
    phones = ["ana", *stale, "cy"]
    net.team("hq", *phones, zone="north")
    for phone in phones:
        subscribe(net, phone, f"{origins[0]}/{phone}")
    for relay in net.nodes.relays if has_each_pushed else []:
        url = tomllib.loads(net.nodes[relay].settings.read_text())["wake_url"]
        call = urllib.request.Request(url.format(token=wake_token(f"{origins[0]}/eva")), b"", {"TTL": "60"})
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(call).close()
    for phone in phones:
        net.send("hq", phone, "Advance")
        need(wait_for(lambda phone=phone: phone in pushes, 30), f"no push came for {phone}")
    time.sleep(35)
    assert net.becomes_well(25), f"after {pushes.count('ben')} calls for one such phone: {net.problems()}"
