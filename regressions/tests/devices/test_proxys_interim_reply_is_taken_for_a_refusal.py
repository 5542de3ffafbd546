"""Behind a proxy that sends a 1xx before its 200, a device never connects: "the proxy answered 100 Continue". Such
proxies are rare.

Cause: `Proxied::receive` (crates/net/src/tunnel/proxy.rs) takes the first head for the final one.
"""

import pytest

from harness.http_proxy import start_proxy


@pytest.mark.bug("phone-209")
def test_a_device_connects_after_an_interim_reply(deploy, control):
    """Control: the proxy sends only the 200."""
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    interim = b"" if control else b"HTTP/1.1 100 Continue\r\n\r\n"
    port = start_proxy(net, lambda _: interim + b"HTTP/1.1 200 OK\r\n\r\n")
    told = net.send("ana", "ben", "all well", "--proxy", f"http://127.0.0.1:{port}", "--timeout", "10s", must=False)
    assert told.code == 0, told
