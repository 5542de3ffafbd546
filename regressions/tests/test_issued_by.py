"""The runbook for a lost operator's key, in the cases that its fixes have missed or made."""

import subprocess
import time

import pytest

from harness.command import need, utc
from harness.machines import Machines

bug, heavy = pytest.mark.bug, pytest.mark.heavy

RELAYS = ["north-0", "south-0", "west-0"]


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


def moment_of_loss():
    time.sleep(2)
    lost = time.time()
    time.sleep(2)
    return lost


def select_kim(net, verb, lost):
    return net.op(verb, "--issued-by", "kim", "--since", utc(lost), "--yes", plain=True, must=False)


def undo_kim(net, lost):
    net.op("operator", "revoke", "kim", "--yes")
    need(select_kim(net, "revoke", lost).code == 0, "the key is not undone")
    select_kim(net, "resume", lost)


def ana_gets_new_mail(net):
    net.recv("hq", "5s")
    net.send("hq", "ana", "probe", "--timeout", "5s", must=False)
    return "probe" in net.recv("ana", "8s").texts


@bug("permit-63")
def test_routine_renewals_do_not_hide_a_revived_edge(net, control):
    net.add("hq", "ana")
    kim = net.add_operator("kim", "issuer")
    net.grant("hq", "ana", "5s")
    time.sleep(6)
    lost = moment_of_loss()
    net.op("grant", "renew", "--expiring", "--for", "1d", key=kim)
    for days in ["4d"] if control else ["4d", "5d"]:
        net.op("grant", "renew", "--expiring", "--skip-lapsed", "--for", days)
    undo_kim(net, lost)
    assert not ana_gets_new_mail(net)


@heavy
@bug("permit-64")
def test_a_long_renewal_does_not_undo_a_revocation_by_issuer(deploy, control):
    net = deploy(partitions=8)
    net.add("hq", "ana")
    kim = net.add_operator("kim", "issuer")
    net.grant("hq", "ana", "3s")
    net.grant_all(net.crowd(800, 15), "2d")
    lost = moment_of_loss()
    net.op("grant", "renew", "--expiring", "1h", "--for", "1d", key=kim)
    net.op("operator", "revoke", "kim", "--yes")
    words = ("grant", "renew", "--expiring", "--skip-lapsed", "--for", "90d", "--timeout", "100s")
    job = net.spawn("operator", net.nodes.program, "--admin", net.admin, *words)
    job.wait() if control else time.sleep(1)
    need(select_kim(net, "revoke", lost).code == 0 and (control or job.poll() is None), "no overlap")
    need(job.wait() == 0, "the renewal has stopped")
    select_kim(net, "resume", lost)
    assert not ana_gets_new_mail(net)


@bug("permit-100")
@pytest.mark.parametrize("way", ["rule", "member", "sync"])
def test_a_good_edge_that_the_key_closed_and_reopened_keeps_its_mail(net, control, way):
    good = net.sheet("good.csv", "from,to,valid_for", "hq,ana,30d", "hq,ben,30d", "ana,ben,30d")
    bad = net.sheet("bad.csv", "from,to,valid_for", "hq,ana,30d", "hq,ben,30d")
    closing, reopening, mending = {
        "rule": [("mission", "set", "ridge", "--talk", talk) for talk in ("leads", "all", "all")],
        "member": [
            ("mission", "leave", "ridge", "ben", "--yes"),
            ("mission", "join", "ridge", "ben", "--lead"),
            ("mission", "join", "ridge", "ben"),
        ],
        "sync": [("grant", "sync", file, "--yes") for file in (bad, good, good)],
    }[way]
    (net.add if way == "sync" else net.team)("hq", "ana", "ben")
    net.op(*mending)
    kim = net.add_operator("kim", "admin")
    net.send("ana", "ben", "report")
    lost = moment_of_loss()
    if not control:
        net.op(*closing, key=kim, meant=True)
    net.op(*reopening, key=kim)
    net.op("operator", "revoke", "kim", "--yes")
    net.op(*mending)
    select_kim(net, "revoke", lost)
    net.op(*mending)
    select_kim(net, "resume", lost)
    assert net.recv("ben").texts == ["report"]


@bug("permit-101")
@pytest.mark.parametrize("routine", ["sync", "renew"])
def test_a_movers_edge_still_lapses_after_the_runbook(net, control, routine):
    net.pair("hq", "ana")
    kim = net.add_operator("kim", "issuer")
    end = net.op("grant", "list").last["expires_at"]
    net.op("mission", "move", "ridge", "harbour", "ana", "--yes")
    lost = moment_of_loss()
    if not control:
        net.op("grant", "add", "hq", "ana", "--for", "300d", key=kim)
    net.op("operator", "revoke", "kim", "--yes")
    select_kim(net, "revoke", lost)
    if routine == "sync":
        net.op("grant", "sync", net.sheet("grants.csv", "from,to,valid_for", "hq,ana,30d"), "--yes")
    select_kim(net, "resume", lost)
    if routine == "renew":
        net.op("grant", "renew", "--expiring")
    assert all(it["expires_at"] <= end for it in net.op("grant", "list", "--state", "active").records)


@bug("permit-102")
def test_the_keys_end_of_a_mission_does_not_return_with_a_good_rule(net, control):
    net.team("hq", "ana")
    kim = net.add_operator("kim", "admin")
    end = int(time.time()) + 3600
    net.op("mission", "set", "ridge", "--until", utc(end))
    lost = moment_of_loss()
    net.op("mission", "set", "ridge", *(["--talk", "all"] if control else ["--open-ended"]), key=kim)
    undo_kim(net, lost)
    net.op("mission", "set", "ridge", "--talk", "all")
    assert net.op("mission", "list").last["until"] <= end * 1000
    net.op("mission", "set", "ridge", "--until", utc(end))
    assert {grant["expires_at"] for grant in net.op("grant", "list").records} == {end * 1000}
    assert ana_gets_new_mail(net)


@bug("permit-103")
def test_the_ids_that_the_key_has_changed_bring_nobody_in(net, control):
    roster = head, hq, _, ben = ["name,mission,employee id", "hq,ridge,E1", "Ana Silva,ridge,E2", "Ben Okoro,ridge,E3"]
    net.enrol(*roster, "Eve Marsh,dam,E4")
    net.op("mission", "set", "ridge", "--talk", "all")
    net.sync(*roster)
    kim = net.add_operator("kim", "admin")
    lost = moment_of_loss()
    if not control:
        net.op("device", "identify", "Ana Silva", "X9", key=kim)
        net.op("device", "identify", "Eve Marsh", "E2", key=kim)
        net.sync(head, hq, "Ana Silver,ridge,X9", ben, options=["--same-people"], key=kim)
        net.sync(*roster, "Ana Silver,ridge,X9", options=["--same-people"], key=kim)
    net.op("operator", "revoke", "kim", "--yes")
    select_kim(net, "revoke", lost)
    net.sync(*roster)
    select_kim(net, "resume", lost)
    # The next hire brings edges that no revocation has named.
    net.enrol(*roster, "Cy Dean,ridge,E5")
    time.sleep(2)
    net.order("Cy Dean", "ridge", "order")
    assert [net.recv(name, "5s").texts for name in ("Eve Marsh", "Ana Silva")] == [[], ["order"]]


@heavy
@bug("permit-74")
@pytest.mark.parametrize("verb", ["revoke", "suspend"])
def test_taking_back_the_rule_of_a_mission_of_1000_pauses_no_relay(net, control, verb):
    net.import_devices(*(f"d{at},huge" for at in range(100 if control else 1000)))
    kim = net.add_operator("kim", "admin")
    net.op("mission", "set", "huge", "--talk", "all", "--timeout", "150s", key=kim)
    net.op("operator", "revoke", "kim", "--yes")
    code = net.op(verb, "--issued-by", "kim", "--yes", "--timeout", "70s", must=False).code
    assert (code, [net.nodes.log(relay).read_text().count("is stale") for relay in RELAYS]) == (0, [0, 0, 0])


@bug("permit-120")
@pytest.mark.parametrize("act", ["resumption", "end"])
def test_a_key_that_the_thief_adds_hides_nothing(net, control, act):
    net.team("hq", "ana")
    kim, evil = net.add_operator("kim", "admin"), net.root / "evil.toml"
    end = int(time.time()) + 3600
    net.op("mission", "set", "ridge", "--until", utc(end))
    net.send("hq", "ana", "order")
    net.op("suspend", "--device", "ana", "--yes")
    lost = moment_of_loss()
    net.op("operator", "add", "evil", "--role", "admin", "--out", evil, key=kim)
    for days, key in enumerate([kim] if control else [kim, evil], 1):
        if act == "end":
            net.op("mission", "set", "ridge", "--until", utc(end + days * 86_400), key=key)
        else:
            net.op("resume", "--device", "ana", "--yes", key=key)
    for name in ("kim", "evil"):
        net.op("operator", "revoke", name, "--yes")
        for verb in ("revoke", "resume"):
            net.op(verb, "--issued-by", name, "--since", utc(lost), "--yes", plain=True, must=False)
    assert net.op("mission", "list").last["until"] <= end * 1000
    net.op("mission", "set", "ridge", "--talk", "all", "--until", utc(end))
    assert net.recv("ana", "4s").texts == []


@bug("permit-130")
@pytest.mark.parametrize("had_an_end", [False, True])
def test_the_keys_end_goes_though_the_true_ones_key_is_revoked_too(net, control, had_an_end):
    net.team("hq", "ana")
    kim, lee = net.add_operator("kim", "admin"), net.add_operator("lee", "admin")
    end = int(time.time()) + 3600
    if had_an_end:
        net.op("mission", "set", "ridge", "--until", utc(end + 30 * 86_400))
    lost = moment_of_loss()
    net.op("mission", "set", "ridge", "--until", utc(end), "--yes", key=lee)
    net.op("mission", "set", "ridge", "--until", utc(end + 20 * 86_400), "--yes", key=kim)
    for name in ["kim"] if control else ["kim", "lee"]:
        net.op("operator", "revoke", name, "--yes")
    net.op("revoke", "--issued-by", "kim", "--since", utc(lost), "--yes", plain=True, must=False)
    assert net.op("mission", "list").last["until"] <= end * 1000


@bug("x-4")
def test_a_routine_later_end_does_not_adopt_a_thiefs_rule(net, control):
    net.add("hq", "ana", "eve")
    net.op("mission", "join", "ridge", "hq", "--lead")
    net.op("mission", "set", "ridge", "--talk", "leads", "--until", utc(time.time() + 86400))
    kim = net.add_operator("kim", "admin")
    lost = moment_of_loss()
    net.op("mission", "set", "ridge", "--talk", "all", key=kim)
    if not control:
        net.op("mission", "set", "ridge", "--until", utc(time.time() + 2 * 86400))
    undo_kim(net, lost)
    net.add("zoe")
    for sender in ("zoe", "ana"):
        net.send(sender, "eve", "secret", "--timeout", "8s", must=False)
    assert not net.recv("eve", "5s").texts


@heavy
@bug("new-8")
def test_a_leaving_commits_while_1200_overlapping_missions_are_set(net, control):
    missions, leavers = [f"m{at}" for at in range(1200)], iter(range(40_000))
    rows = [f"d{at},m{(at + step * (1 + at // 1200)) % 1200}," for at in range(40_000) for step in (0, 1, 2)]
    net.sync("device,mission,lead", *rows, *(f"hq,{it},yes" for it in missions), options=["--timeout", "100s"])
    for talk in ("leads", "none"):
        words = ("mission", "set", *missions, "--talk", talk, "--yes")
        job = net.spawn("operator", net.nodes.program, "--admin", net.admin, *words, out=subprocess.DEVNULL)
        if control:
            job.wait()
        for at in leavers:
            assert net.op("mission", "leave", f"m{at % 1200}", f"d{at}", "--yes", must=False).code == 0
            if job.poll() is not None:
                break
        assert job.wait() == 0
