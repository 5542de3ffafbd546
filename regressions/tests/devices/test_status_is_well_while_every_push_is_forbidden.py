"""A push service begins to refuse the bridge itself. No phone is woken, and `status` says that all is well.

403 answers any token of the bridge's that is not valid (RFC 8292, 4.2), as after a new key or on a wrong clock.

Promise (docs/status.md): `wakes_failing` says that calls fail.

Cause: the bridge passed 403 on as an unknown token (crates/push/src/lib.rs), of which a relay excuses 19 in a row.
Control: the service answers 500.
"""

from http.server import BaseHTTPRequestHandler

import pytest

from harness.command import need, wait_for
from harness.push import network_with_bridges, subscribe
from harness.web import serve


@pytest.mark.bug("wake-400")
def test_status_says_that_no_phone_is_woken(deploy, control):
    pushes, origins = [], []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response((500 if control else 403) if pushes else 201)
            pushes.append(self.path)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    def start(net):
        origins.append(f"http://127.0.0.1:{serve(net, Handler).server_port}")
        return origins

    net = network_with_bridges(deploy, start)
    phones = ["ana", "ben", "cy"]
    net.team("hq", *phones)
    for phone in phones:
        subscribe(net, phone, f"{origins[0]}/{phone}")
    net.send("hq", "ana", "Advance")
    need(wait_for(lambda: pushes, 30), "no push came")
    net.recv("ana")
    for phone in phones:
        net.send("hq", phone, "Halt")
    is_told = wait_for(lambda: "wakes_failing" in net.op("status", must=False).text, 90, 1)
    assert is_told, f"all is well after {len(pushes) - 1} refused pushes"
