"""A caller that sends a large upload whole before it reads gets a broken connection in place of the refusal.

Promise (the gateway's OpenAPI document): a name that will not do gives 409, and each other refusal its own status.
The manual has callers repeat a request that got no answer, which here never ends.

Cause: the handler answers without reading the body, and the server then drains at most 64 MiB for 2 s before it
closes (crates/http/src/connection.rs). An upload may have 1 GiB. Closing over unread bytes resets the connection
(RFC 9112, 9.6), and Python's `http.client` and `urllib` then report only that.
"""

import pytest

from harness.command import MIB
from harness.servers import Gateway


@pytest.mark.bug("http-3")
def test_the_caller_hears_why(net, control):
    net.add("hq")
    gateway = Gateway(net, "hq")
    try:
        heard = gateway.call("/v1/uploads?name=maps/ridge.tif", bytes((10 if control else 200) * MIB))[0]
    except ConnectionError as error:
        heard = error
    assert heard == 409
