"""A late repeat of `POST /v1/revoke`, with its `Idempotency-Key`, revokes the name's next phone and destroys that
phone's mail.

It takes only that the phone was revoked already when the first request came, as when the help desk and a device
manager both act on one theft. That request gets 200 `committed`, but leaves no trace of its key.

Promise: docs/http.md: "Give a revocation, suspension or replacement an `Idempotency-Key`, so that a late repeat
cannot hit the name's next phone".

Cause: crates/authority/src/leader/admin/restrict/mod.rs answers with the earlier revocation and logs nothing, so
it does not know the request when it comes again.
"""

import pytest

from harness.command import need
from harness.servers import Server


@pytest.mark.bug("permit-210")
def test_a_keyed_revocation_never_hits_the_next_phone(net, control):
    net.team("hq", "ana")
    api, theft = Server(net), {"devices": ["ana"], "reason": "stolen"}
    if not control:
        net.op("revoke", "--device", "ana", "--yes")
    need(
        api.must("/v1/revoke", theft, {"Idempotency-Key": "ticket-4711"})["state"] == "committed",
        "the first request did not commit",
    )
    net.replace_phone("ana", "ana-2")
    net.recv("hq")
    net.send("hq", "ana", "Welcome back")

    api.call("/v1/revoke", theft, {"Idempotency-Key": "ticket-4711"})
    got = net.recv("ana-2")
    assert got.texts == ["Welcome back"], f"the repeat has hit the new phone: {got}"
