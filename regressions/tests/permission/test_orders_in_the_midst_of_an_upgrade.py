"""Orders wait, missions change and a disk is lost while only some relays are upgraded. Relays on 0.6.0 neither store
nor pass on why an order was admitted, so an upgraded relay that is refilled from them has to do without.
"""

import time

import pytest

from harness.command import CURRENT, need, released
from harness.deployment import RELAYS
from harness.files import make_file
from harness.library import HOUR, load, seconds
from harness.missions import fleet

ZONES = {"ana": "north", "ben": "west"}


def upgrade_relays(net, *names):
    for name in names:
        net.nodes.stop(name)
        net.nodes.start(name, program=CURRENT)
        time.sleep(1)
        net.settle()


def refill(net, name):
    net.nodes.wipe(name)
    net.nodes.start(name, program=CURRENT)
    time.sleep(2)
    net.settle()


def team(deploy):
    net = deploy(released("0.6.0"), partitions=8)
    for name, zone in ZONES.items():
        net.add(name, zone=zone)
    return net


@pytest.mark.bug("permit-713")
@pytest.mark.parametrize(("zone", "upgraded", "finishes"), [("north", 1, True), ("west", 2, False)])
def test_accepted_orders_outlast_it_all(deploy, zone, upgraded, finishes):
    """The senders are near the first relay to be upgraded, or near the last."""
    net = team(deploy)
    net.add("cy")
    net.team("hq", zone=zone)
    net.add("desk", mission="staff", zone=zone)
    net.op("mission", "set", "valley", "--talk", "announce")
    net.op("mission", "join", "valley", "cy", *ZONES)
    for name in ZONES:
        net.grant("desk", name)
    net.grant("hq", "cy")
    fleet(net, "hq")
    net.recv("desk")
    file = make_file(net)

    def give_orders(when):
        for sender, mission in ("hq", "ridge"), ("hq", "everyone"), ("desk", "valley"):
            net.order(sender, mission, f"{mission} {when}", "--attach", file)

    give_orders("before")
    upgrade_relays(net, *RELAYS[:upgraded])
    give_orders("midway")
    net.op("mission", "set", "valley", "--talk", "announce", "--members", "all", meant=True)
    net.op("mission", "join", "everyone", "hq", "--no-lead", "--yes")
    net.op("mission", "leave", "ridge", "ana", "ben", "cy", "--yes")
    net.grant("desk", "ana", "2d")
    refill(net, "north-0")
    net.op("mission", "join", "ridge", "ana", "ben")
    if finishes:
        upgrade_relays(net, *RELAYS[upgraded:])
        net.upgrade([])
        net.settle()
    time.sleep(2)

    orders = {f"{mission} {when}" for mission in ("ridge", "everyone", "valley") for when in ("before", "midway")}
    for name in ZONES:
        heard = net.dev(name, "recv", "--save", net.root / f"saved-{name}")
        assert sorted(heard.texts) == sorted(orders), heard.of("skipped")
        assert len(heard.of("file")) == len(orders)
    heard = net.recv("cy")
    assert heard.texts == ["everyone before", "everyone midway"]
    assert {notice["reason"] for notice in heard.of("skipped")} == {"not_member"}


@pytest.mark.bug("truth-901")
def test_a_former_leads_half_sent_order_is_not_called_cancelled(deploy, control):
    """Control: the relays are upgraded before the header comes."""
    net = team(deploy)
    net.team("hq")
    fleet(net, "hq")
    if control:
        upgrade_relays(net, *RELAYS)
    hq = load(net, "hq")
    hq.sync(seconds(10))
    sent = hq.send([], bytes(200_000), HOUR, mission="everyone")
    hq.sync(seconds(10), 30_000)
    need({it.state.name for it in hq.deliveries(sent.id)} == {"QUEUED"}, "the order has left already")
    net.op("mission", "join", "everyone", "hq", "--no-lead", "--yes")
    time.sleep(2)
    hq.sync(seconds(10))
    upgrade_relays(net, *RELAYS)

    reasons = [notice["reason"] for name in ZONES for notice in net.recv(name).of("skipped")]
    need(reasons, "nobody has heard of the order")
    assert set(reasons) == {"not_member"}
