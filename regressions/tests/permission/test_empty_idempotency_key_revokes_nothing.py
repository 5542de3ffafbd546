"""The admin API takes an empty `Idempotency-Key` for a key, and then calls a second theft committed, unrevoked.

Promise: P2, and docs/http.md: "A change gets 200 only once it is committed". A caller whose variable is unset sends
the header with no value. The gateway refuses that with 400.

Cause: crates/admin-api/src/caller.rs keeps any value, and :155 makes the request's id of it. So the same body is
the same request for ever, and crates/authority/src/leader/admin/restrict/mod.rs answers with the first revocation.
"""

import pytest

from harness.servers import Server


@pytest.mark.bug("permit-209")
def test_a_second_stolen_phone_is_revoked_though_the_key_is_empty(net, control):
    net.pair("hq", "eva")
    api = Server(net)
    theft = {"devices": ["eva"], "reason": "stolen"}
    first, second = ({"Idempotency-Key": key if control else ""} for key in ("first", "second"))
    status, answer = api.call("/v1/revoke", theft, first)
    if not control and 400 <= status < 500 and "idempotency" in answer["message"].lower():
        return
    net.replace_phone("eva", "second-phone")
    net.dev("hq", "contacts")
    net.send("hq", "eva", "Meet at the ford")

    status, answer = api.call("/v1/revoke", theft, second)
    assert (status, answer["state"]) == (200, "committed")
    assert net.recv("second-phone").texts == []
