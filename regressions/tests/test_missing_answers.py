"""What a sender or recipient is told when relays lack a part of the past."""

import pytest

from harness.command import need, released, wait_for


def texts_behind_a_lost_bundle(net, on_the_last_release):
    """Every relay is rolled back to before the first of two orders."""
    relays = net.nodes.relays
    hq, ana = (released("0.6.0") if name in on_the_last_release else None for name in ("hq", "ana"))
    net.dev("hq", "join", net.invite("hq"), program=hq)
    net.dev("ana", "join", net.invite("ana"), program=ana)
    net.grant("hq", "ana")
    net.nodes.snapshot(*relays)
    net.settle()
    net.dev("hq", "send", "--to", "ana", "--", "the lost one", program=hq)
    net.nodes.kill(*relays)
    net.nodes.put_back(*relays)
    net.nodes.start(*relays)
    net.settle()
    net.dev("hq", "send", "--to", "ana", "--", "leave now", program=hq)
    return net.dev("ana", "recv", "--timeout", "10s", must=False, program=ana).texts


@pytest.mark.bug("truth-141")
def test_a_lost_bundle_does_not_block_a_phone_of_the_last_release(net, control):
    assert texts_behind_a_lost_bundle(net, [] if control else ["ana"]) == ["leave now"]


@pytest.mark.bug("truth-190")
def test_a_files_sender_hears_delivered_though_the_relay_with_its_receipt_is_lost(net, control):
    """Its peers freeze, and die with their copies unread. Control: that relay keeps its disk."""
    net.pair("hq", "ana", zone="north")
    (net.root / "map").write_text("north road")
    net.send("hq", "ana", "see", "--attach", str(net.root / "map"))
    need(net.recv("ana").texts == ["see"], "the bundle did not come")

    def collect():
        return net.dev("ana", "recv", "--save", net.root / "in", "--timeout", "100ms", must=False)

    net.nodes.freeze("south-0", "west-0")
    need(wait_for(lambda: collect().of("file"), 30), "the file did not come")
    for _ in range(2):
        collect()
    net.nodes.kill(*net.nodes.relays)
    if not control:
        net.nodes.wipe("north-0")
    net.nodes.start(*net.nodes.relays)
    net.settle()
    net.recv("ana")
    assert wait_for(lambda: [it["state"] for it in net.recv("hq").of("file_outcome")] == ["delivered"], 8)
