"""`POST /v1/bundles` answers 200 while a copy is only on the gateway's disk, if another copy has failed.

Promise: the OpenAPI document says of 200 "It is no longer queued", and docs/http.md "202 means still queued". A
desk that sends again at a takeover only what got no 200 loses the queued copy.

Cause: crates/gateway/src/routes/bundles.rs lets any trouble outrank `queued`, and takes the status from
that.
"""

import pytest

from harness.command import need
from harness.servers import Gateway


@pytest.mark.bug("truth-201")
def test_200_means_that_no_copy_is_queued(net, control):
    net.team("desk", "ana", "ben")
    if not control:
        net.op("revoke", "--device", "ben", "--yes")
    gateway = Gateway(net, "desk")
    gateway.must("/v1/bundles", {"to": ["ana"], "message": {"text": "Radio check"}})
    net.invite("eva")
    gateway.consume(2)

    status, answer = gateway.call("/v1/bundles?wait=4", {"to": ["eva", "ben"], "message": {"text": "Fall back"}})
    need(answer["states"].get("queued"), answer)
    assert status != 200, f"200 with {answer}"
