"""A faulty sender's envelopes are not authentic, and each takes a call's whole budget. Its next good order never came.

Promise: a bundle that does not open blocks nothing, and small budgets get there in the end.

Cause: only the link remembered such an envelope (crates/device-core/src/inbox/unproven.rs).
"""

from dataclasses import replace

import pytest

from harness.library import events, faulty_phone, load, seconds

ORDER = b"Hold the bridge".ljust(15_000)


def spoil_next(phone, to):
    """Relays cannot check the tag, so they accept it."""
    phone.run_until(lambda: phone.identity.grant_to(to))
    sealer = phone.outbox.edges[phone.identity.grant_to(to).grant].sealer
    seal = sealer.seal
    sealer.seal = lambda header, key: replace(seal(header, key), tag=bytes(16))
    phone.send([to], ORDER)
    sealer.seal = seal


def sync_in_small_calls(net, name):
    """Each call is a new device's. Gives the payloads, and the reasons of the notices."""
    story = []
    for _ in range(30):
        device = load(net, name)
        is_done = device.sync(seconds(20), 1).is_done()
        for event in events(device):
            if event.is_bundle() or event.is_skipped():
                story.append(event.payload if event.is_bundle() else event.reason)
                device.confirm(event.number)
        device.close()
        if is_done:
            return story
    raise AssertionError("it is never done")


@pytest.mark.bug("phone-783")
def test_a_small_budget_gets_past_spoilt_envelopes(net, control):
    net.pair("ana", "hq")
    invite = net.invite("odd")
    net.grant("odd", "hq")
    odd, spoilt = faulty_phone(invite), 0 if control else 3
    odd.send(["hq"], b"first")
    for _ in range(spoilt):
        spoil_next(odd, "hq")
    assert sync_in_small_calls(net, "hq") == [b"first"]

    net.send("ana", "hq", "report")
    assert sync_in_small_calls(net, "hq") == [b"report"]

    odd.send(["hq"], ORDER)
    assert sync_in_small_calls(net, "hq") == ["unopenable"] * spoilt + [ORDER]
