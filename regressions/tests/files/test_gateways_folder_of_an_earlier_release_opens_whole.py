"""An earlier gateway is killed with unconfirmed events, a file, a keyed order, and an unsent order with a file."""

import pytest

from harness.command import need, wait_for
from harness.files import attach, make_file, recv_files
from harness.servers import Gateway

KEY = {"Idempotency-Key": "order-1"}
ORDER = {"to": ["ana"], "message": {"text": "Hold the bridge"}}


def events(gateway):
    return gateway.must("/v1/events?wait=1")["events"]


def used_gateway(net):
    net.team("desk", "ana")
    gateway = Gateway(net, "desk")
    net.send("ana", "desk", "confirmed")
    need(wait_for(lambda: events(gateway), 30), "no report")
    gateway.must("/v1/confirm", {"number": events(gateway)[-1]["number"]})
    attach(net, "ana", "desk", make_file(net, "photo.bin", 5_000))
    need(wait_for(lambda: any(it["event"] == "file" for it in events(gateway)), 30), "no file")
    order = gateway.must("/v1/bundles", ORDER, KEY)
    read = events(gateway)

    net.nodes.stop(*net.nodes.relays)
    upload = gateway.must("/v1/uploads?name=map.bin", make_file(net, "map.bin", 5_000).read_bytes())["upload"]
    status, _ = gateway.call("/v1/bundles", {"to": ["ana"], "message": {"text": "Go here"}, "files": [upload]})
    need(status == 202, "the order has left")
    gateway.kill()
    return {"order": order["id"], "read": read}


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0"])
def test_it_has_every_event_and_key_and_sends_what_had_waited(left_by, release):
    net, before = left_by(release, used_gateway)
    net.upgrade_stopped()
    gateway = Gateway(net, "desk")

    unconfirmed = events(gateway)
    assert [it["event"] for it in unconfirmed] == ["bundle", "file"]
    for now, then in zip(unconfirmed, before["read"], strict=True):
        assert now.items() >= then.items()
    assert gateway.raw(unconfirmed[1]["path"]) == (200, (net.root / "photo.bin").read_bytes())
    assert gateway.must("/v1/bundles", ORDER, KEY)["id"] == before["order"]

    texts = []

    def has_the_map():
        texts.extend(recv_files(net, "ana").texts)
        return [it.read_bytes() for it in net.root.glob("ana-saved/*.bin")] == [(net.root / "map.bin").read_bytes()]

    assert wait_for(has_the_map, 60)
    assert texts == ["Hold the bridge", "Go here"]
