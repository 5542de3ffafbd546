"""The admin API is upgraded before the authority, as on a machine that it shares with a relay. A revocation with an
`Idempotency-Key` then gets 409 `invalid`, and a stolen operator's key goes on working.

Promise: crates/operator/src/release.rs: "all that an upgrade or an emergency needs goes through".

Cause: release 0.5.0 can read neither a request under a key, nor the note of an answer.
"""

import pytest

from harness.command import CURRENT, released
from harness.servers import Server


@pytest.mark.bug("http-691")
def test_keyed_revocations_reach_an_authority_on_the_last_release(deploy, control):
    """Control: they have no key."""
    net = deploy(released("0.6.0"), partitions=8)
    net.add("ana", "ben", mission="ridge")
    net.add_operator("kim", "admin")
    net.nodes.program = CURRENT
    api = Server(net)

    def state_of(route: str, body: dict[str, object], key: str) -> str:
        return api.must(f"/v1/{route}", body, {} if control else {"Idempotency-Key": key})["state"]

    for key in ("first", "first", "second"):
        assert state_of("operators/kim/revoke", {}, key) == "committed"
        assert state_of("revoke", {"devices": ["ana"]}, key) == "committed"
        assert state_of("memberships", {"devices": ["ben"], "leave": "ridge"}, key) == "committed"
    assert state_of("roster/import", {"csv": "device,mission\ncy,ridge\n"}, "third") == "committed"
