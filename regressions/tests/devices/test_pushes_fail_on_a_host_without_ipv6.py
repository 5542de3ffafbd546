"""On a host whose kernel has IPv6 turned off, calls to a push service that has both kinds of address fail in turn.

Promise (docs/phones.md): the bridge passes a relay's call on, a second after the mail has come.

Cause: the resolver rotates a name's addresses with each call (crates/http/src/look_up.rs), which undoes the order
in which `getaddrinfo` has put the unusable ones last. ureq 3.6 goes on to the next address only after some errors,
and EAFNOSUPPORT is not among them. That is what `socket` gives under `ipv6.disable=1`. A relay's own calls to its
webhook take the same path.
"""

import urllib.error
import urllib.request

import pytest

from harness.machines import preload
from harness.push import PushService, start_bridge, wake_token

HOST = r"""
#include <dlfcn.h>
#include <errno.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>

int socket(int family, int type, int protocol) {
    if (family == AF_INET6 && *getenv("NO_IPV6")) return errno = EAFNOSUPPORT, -1;
    return ((__typeof__(&socket))dlsym(RTLD_NEXT, "socket"))(family, type, protocol);
}

/* The name has an A and an AAAA record, and the usable one comes first. */
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(&getaddrinfo) real = dlsym(RTLD_NEXT, "getaddrinfo");
    if (!name || strcmp(name, "push.test")) return real(name, service, hints, found);
    return real("127.0.0.1", service, hints, found) ?: real("::1", service, hints, &(*found)->ai_next);
}
"""


@pytest.mark.bug("wake-3")
def test_every_call_goes_through(deploy, control):
    net = deploy(init=False)
    origin = f"http://push.test:{PushService(net).port}"
    preload(net, "bridge", HOST, NO_IPV6="" if control else "1")
    url = start_bridge(net, origin).format(token=wake_token(f"{origin}/ana"))
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def call():
        try:
            return direct.open(urllib.request.Request(url, b"", {"TTL": "86400"}), timeout=10).status
        except urllib.error.HTTPError as refusal:
            return refusal.status

    answers = [call() for _ in range(10)]
    assert answers == [201] * 10
