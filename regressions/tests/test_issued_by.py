"""The runbook for a lost operator's key, in the cases that its fixes have missed or made."""

import time

import pytest

from harness.command import released, utc
from harness.machines import Machines

bug, heavy = pytest.mark.bug, pytest.mark.heavy

RELAYS = ["north-0", "south-0", "west-0"]


@bug("permit-48")
def test_issued_by_after_an_old_restore_lost_the_releaser(deploy, control):
    net = deploy(program=released("0.1.0"), partitions=8)
    net.pair("ana", "hq")
    net.add("rogue", key=net.add_operator("kim", "issuer"))
    net.send("ana", "hq", "report")
    early = net.backup("early")
    lee = net.add_operator("lee", "admin")
    late = net.backup("late")
    net.op("revoke", "--device", "ana", "--yes")
    net.op("quarantine", "release", "--device", "ana", "--before", "now", "--yes", key=lee)
    net.restore(late if control else early)
    net.settle()
    net.upgrade(RELAYS)
    net.becomes_well(30)
    net.op("operator", "revoke", "kim", "--yes")
    answer = net.op("revoke", "--issued-by", "kim", "--yes", "--timeout", "20s", must=False)
    assert answer.code == 0


@bug("permit-49")
def test_open_invites_allow_for_a_lag(deploy, control):
    net = deploy(partitions=8, start=False)
    machines = Machines(net, *net.nodes, *RELAYS)
    machines.shift_clocks(0 if control else -25)
    net.found()
    net.first_relays(RELAYS)
    net.add("hq")
    key = net.add_operator("kim", "issuer")
    invite = net.invite("new", key=key)
    net.grant("hq", "new")
    time.sleep(35)
    lost = time.time()
    time.sleep(3)
    net.dev("thief", "join", invite)
    net.op("operator", "revoke", "kim", "--yes")
    machines.shift_clocks(0)
    time.sleep(7)
    net.op("authority", "confirm-time")
    time.sleep(12)
    net.settle()
    net.op("revoke", "--issued-by", "kim", "--since", utc(lost), "--open-invites", "--yes", must=False, plain=True)
    net.send("hq", "new", "secret", "--timeout", "5s", must=False)
    assert not net.recv("thief").texts


@bug("permit-57")
def test_a_renewal_of_a_lapsed_edge_is_taken_back(net, control):
    net.add("hq", "ana")
    kim = net.add_operator("kim", "issuer")
    net.grant("hq", "ana", "5s")
    time.sleep(9)
    lost = time.time()
    time.sleep(3)
    if control:
        net.op("grant", "add", "hq", "ana", "--for", "30d", key=kim)
    else:
        net.op("grant", "renew", "--expiring", key=kim)
    net.op("operator", "revoke", "kim", "--yes")
    net.op("revoke", "--issued-by", "kim", "--since", utc(lost), "--open-invites", "--yes", plain=True)
    net.op("resume", "--issued-by", "kim", "--since", utc(lost), "--yes", plain=True, must=False)
    net.send("hq", "ana", "secret", "--timeout", "5s", must=False)
    assert not net.recv("ana").texts


@bug("permit-58")
@pytest.mark.parametrize("lost_phone", ["sender", "recipient"])
def test_a_listed_edge_works_after_the_runbook(net, control, lost_phone):
    """kim's daily job added a good row after the time of the loss, and the admin's sync has renewed it."""
    net.add("hq", "ana", "ben")
    kim = net.add_operator("kim", "issuer")
    net.grant("hq", "ben")
    if control:
        net.grant("ana", "hq", "1h")
    time.sleep(2)
    lost = time.time()
    time.sleep(2)
    net.op("grant", "add", "ana", "hq", "--for", "1d", key=kim)
    sheet = net.sheet("g.csv", "from,to,valid_for", "hq,ben,5d", "ana,hq,5d")
    net.op("grant", "sync", sheet, "--yes")
    net.send("ana", "hq", "report")
    time.sleep(3)
    net.op("operator", "revoke", "kim", "--yes")
    name = {"sender": "ana", "recipient": "hq"}.get(lost_phone)
    if name:
        net.op("revoke", "--device", name, "--yes")
    net.op("revoke", "--issued-by", "kim", "--since", utc(lost), "--open-invites", "--yes", plain=True)
    net.op("grant", "sync", sheet, "--yes", plain=True, must=False)
    net.op("resume", "--issued-by", "kim", "--since", utc(lost), "--yes", plain=True, must=False)
    home = {"ana": "ana", "hq": "hq"}
    if name == "ana":
        net.op("quarantine", "release", "--device", "ana", "--before", "now", "--yes", plain=True, must=False)
    got = [] if name == "hq" else net.recv("hq").texts
    if name:
        net.replace_phone(name, name + "2")
        home[name] = name + "2"
    net.recv(home["ana"])
    net.send(home["ana"], "hq", "next", "--timeout", "15s", must=False)
    got += net.recv(home["hq"]).texts
    assert got == ["report", "next"][name == "hq" :]


@bug("permit-59")
@heavy
def test_issued_by_does_not_wait_for_the_rules_renewals(net, control):
    net.pair("ana", "hq")
    net.add("rogue", key=net.add_operator("kim", "issuer"))
    net.import_devices(*(f"d{n},big" for n in range(250)))
    began = time.time()
    net.op("mission", "set", "big", "--talk", "all", "--term", "75s", "--timeout", "100s")
    time.sleep(max(0, began + 57 - time.time()))
    if not control:
        net.spawn(
            "operator", net.nodes.program, "--admin", net.admin, "grant", "renew", "--expiring", "--timeout", "120s"
        )
    time.sleep(1)
    answer = net.op("revoke", "--issued-by", "kim", "--yes", "--timeout", "8s", must=False)
    assert answer.code == 0


@bug("permit-71")
def test_a_relay_on_0_3_0_stops_at_a_release_that_is_taken_back(deploy, control):
    net = deploy(released("0.3.0"), partitions=8)
    net.pair("ana", "ben", zone="west")
    net.send("ana", "ben", "forged")
    net.upgrade(RELAYS if control else RELAYS[:2])
    time.sleep(14)
    kim = net.add_operator("kim", "admin")
    net.op("revoke", "--device", "ana", "--yes")
    net.op("quarantine", "release", "--device", "ana", "--before", "now", "--yes", key=kim)
    net.op("operator", "revoke", "kim", "--yes")
    assert net.op("revoke", "--issued-by", "kim", "--yes").last["state"] == "committed"
    assert net.recv("ben", "8s").texts == []
