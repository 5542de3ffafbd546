"""Behind nginx as Debian 12 ships it, the gateway's stream shows nothing, not even its headers, until a buffer is
full.

Promise: docs/http.md: `GET /v1/events` streams the events. An urgent report waits in the proxy for more mail, and
the heartbeats, which are meant for proxies, keep the link from timing out.

Cause: crates/gateway/src/routes/events.rs sends no `X-Accel-Buffering: no`.

The scene needs `nginx` on the PATH.
"""

import contextlib
import http.client
import shutil
import threading

import pytest

from harness.command import need, wait_for
from harness.nodes import is_free
from harness.servers import Server


def start_nginx(net, upstream):
    need(shutil.which("nginx"), "there is no nginx on the PATH")
    root, address = net.root, net.address()
    folders = "".join(f"{it}_temp_path {root}/{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    # The version is 1.22's default, which the newest releases have changed.
    site = f"listen {address}; location / {{ proxy_pass http://{upstream}; proxy_http_version 1.0; }}"
    (root / "nginx.conf").write_text(
        f"daemon off; user root; pid {root}/nginx.pid; error_log {root}/nginx.log; events {{}}\n"
        f"http {{ access_log off; {folders} server {{ {site} }} }}\n"
    )
    net.spawn("nginx", "nginx", "-e", root / "nginx.log", "-c", root / "nginx.conf")
    need(wait_for(lambda: (root / "nginx.pid").exists() and not is_free(address), 10), "nginx did not start")
    return address


@pytest.mark.bug("http-2")
def test_a_report_comes_through_a_reverse_proxy_at_once(net, control):
    net.pair("ana", "desk")
    gateway, lines = Server(net, "desk"), []
    via = None if control else start_nginx(net, gateway.address)

    def read():
        with contextlib.suppress(OSError, http.client.HTTPException):
            for line in gateway.open("/v1/events", headers={"Accept": "text/event-stream"}, via=via, timeout=45):
                lines.append(line)
                if b'"bundle"' in line:
                    return

    threading.Thread(target=read, daemon=True).start()
    net.send("ana", "desk", "We need a medic", "--urgent")
    need(b'"bundle"' in gateway.open("/v1/events", via=via).read(), "a plain request does not show it either")
    assert wait_for(lambda: any(b'"bundle"' in line for line in lines), 40), f"the stream has shown {lines}"
