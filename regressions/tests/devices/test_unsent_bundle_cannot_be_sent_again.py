"""A bundle that could not be sent lost its payload and its files, so only the web app could send it again.

Promise (docs/device-library.md): nothing unsent is erased unasked, and what a revocation has ended goes again only on
request. The same holds for a bundle that two reboots have left without a date, which the Rust tests play.

Control: the grant is there from the start.
"""

import os
import time

import pytest

from harness.command import MIB, need, wait_for
from harness.library import load
from harness.servers import Gateway


def by_command(net, bundle):
    assert [(it["id"], it["state"], it["files"]) for it in net.dev("hq", "unsent").records] == [(bundle, "no_grant", 1)]
    return [net.dev("hq", "resend", bundle).last["id"] for _ in range(2)]


def by_gateway(net, bundle):
    gateway = Gateway(net, "hq")
    assert [it["id"] for it in gateway.must("/v1/unsent")["unsent"]] == [bundle]
    ids = [gateway.must(f"/v1/bundles/{bundle}/resend", b"")["id"] for _ in range(2)]
    assert gateway.must("/v1/unsent")["unsent"] == []
    return ids


def by_binding(net, bundle):
    hq = load(net, "hq")
    assert [(it.id, it.recipient, it.is_revoked) for it in hq.unsent()] == [(bundle, "ana", False)]
    ids = [hq.resend(bundle).id for _ in range(2)]
    hq.close()
    net.recv("hq")
    return ids


@pytest.mark.bug("truth-763")
@pytest.mark.parametrize("resend", [by_command, by_gateway, by_binding])
def test_it_goes_again_once_with_its_file(net, control, resend):
    net.add("hq", "ana")
    if control:
        net.grant("hq", "ana")
    chart, content = net.root / "map.bin", os.urandom(2 * MIB + 5)
    chart.write_bytes(content)
    sent = net.send("hq", "ana", "The map", "--attach", str(chart), must=False).last
    need(sent["state"] == ("accepted" if control else "no_grant"), sent)
    chart.unlink()
    if not control:
        net.grant("hq", "ana")
        first, second = resend(net, sent["id"])
        assert first == second

    saved, texts = net.root / "saved", []

    def has_come():
        texts.extend(net.dev("ana", "recv", "--save", saved, "--timeout", "5s", must=False).texts)
        return [file.read_bytes() for file in saved.glob("*.bin")] == [content]

    assert wait_for(has_come, 30)
    assert texts == ["The map"]


@pytest.mark.bug("truth-763")
def test_what_a_revocation_has_ended_goes_only_on_request(net, control):
    net.pair("hq", "ana")
    net.nodes.freeze(*net.nodes.relays)
    bundle = net.send("hq", "ana", "The codes", "--timeout", "0s", must=False).last["id"]
    net.nodes.thaw(*net.nodes.relays)
    if not control:
        net.replace_phone("ana", "ana-new")
        need(net.outcomes("hq", bundle), "it has not ended")
        refusal = net.dev("hq", "resend", bundle, must=False)
        assert refusal.code == 2 and "--despite-revocation" in refusal.errors
        assert net.recv("ana-new").texts == []
        net.dev("hq", "resend", bundle, "--despite-revocation")
    net.recv("hq")
    assert net.recv("ana" if control else "ana-new").texts == ["The codes"]


@pytest.mark.bug("permit-924")
def test_a_revocation_that_the_sender_has_yet_to_hear_of_stops_it_too(net, control):
    net.pair("hq", "ana")
    net.nodes.freeze(*net.nodes.relays)
    bundle = net.send("hq", "ana", "The codes", "--valid-for", "1s", "--timeout", "0s", must=False).last["id"]
    time.sleep(2)
    net.nodes.thaw(*net.nodes.relays)
    need(net.outcomes("hq", bundle), "it has not ended")
    if not control:
        net.replace_phone("ana", "ana-new")
        # Beyond any doubt that the clocks leave.
        time.sleep(8)
    again = net.dev("hq", "resend", bundle, "--valid-for", "1h", must=False).last["id"]
    if not control:
        net.recv("hq")
        assert net.recv("ana-new").texts == []
        assert [(it["id"], it["revoked"]) for it in net.dev("hq", "unsent").records] == [(again, True)]
        net.dev("hq", "resend", again, "--despite-revocation")
    assert net.recv("ana" if control else "ana-new").texts == ["The codes"]
