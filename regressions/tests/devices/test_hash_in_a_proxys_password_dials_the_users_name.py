"""With a proxy's password such as `2027#relief`, the device takes the user's name for the proxy's host, and the digits
for its port. It dials that, never connects, and prints that part of the password in each error.

Any other password with a bare `#` is refused with exit code 2, which is right, though the message does not mention
`%23`. An `@` works.

Promise: bad input exits with 2.

Cause: crates/net/src/tunnel/proxy.rs. `Uri` drops a fragment in silence, and nothing checks for one.
"""

import pytest

from harness.http_proxy import start_proxy


@pytest.mark.bug("phone-209")
def test_a_password_with_a_hash_works_or_is_refused(deploy, control):
    """Control: it is written as `%23`. The user's name is `localhost`, so that no name server is asked."""
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    port = start_proxy(net, lambda _: b"HTTP/1.1 200 OK\r\n\r\n")
    proxy = f"http://localhost:2027{'%23' if control else '#'}relief@127.0.0.1:{port}"
    told = net.send("ana", "ben", "all well", "--proxy", proxy, "--timeout", "10s", must=False)
    assert told.code in ((0,) if control else (0, 2)) and "localhost:2027" not in told.errors, told
