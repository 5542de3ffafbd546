"""With the manual's `--allow` list, a browser whose push endpoint is at jmt17.google.com is never woken.

Promise (docs/phones.md, docs/app.md): with that command, the bridge gives browsers their notifications.

Cause: Chromium has two hosts for Web Push, fcm.googleapis.com and jmt17.google.com. Both are among the strings of
Debian's build. The list at docs/phones.md has only the first. The bridge answers 404 for the other
(crates/push/src/lib.rs), which a relay takes for one more dead token, while the app says that notifications are on.

The bridge's look-ups all lead to a mock on loopback.
"""

import contextlib
import re
import urllib.error
import urllib.request
from pathlib import Path

import pytest

from harness.command import ROOT, need
from harness.machines import preload
from harness.push import PushService, start_bridge, wake_token

HOSTS = ("fcm.googleapis.com", "jmt17.google.com")
NAMES = r"""
#include <dlfcn.h>
#include <netdb.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    return ((__typeof__(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))("%s", service, hints, found);
}
"""


@pytest.mark.bug("wake-3")
def test_the_push_reaches_the_browsers_service(deploy, control):
    net = deploy(init=False)
    manual = Path(ROOT, "docs/phones.md").read_text()
    allowed = re.findall(r"--allow '?(https://[^\s']+)", manual)
    need(allowed, "the manual lists no service")
    service = PushService(net, names=HOSTS)
    preload(net, "bridge", NAMES % net.host, SSL_CERT_FILE=str(service.certificate))
    url = start_bridge(net, *allowed).format(token=wake_token(f"https://{HOSTS[not control]}/fcm/send/abc"))
    with contextlib.suppress(urllib.error.HTTPError):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        direct.open(urllib.request.Request(url, b"", {"TTL": "86400"}), timeout=10)
    assert service.pushes
