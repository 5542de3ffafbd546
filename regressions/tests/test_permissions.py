"""Operators' commands that leave a withdrawn permission in force, or strand mail that is permitted."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.command import CURRENT, Answer, need, sleep_until, utc, wait_for
from harness.links import route_to_authority
from harness.machines import Machines
from harness.network import side_by_side
from harness.servers import Server

bug, open_bug, heavy = pytest.mark.bug, pytest.mark.open_bug, pytest.mark.heavy

GRANTS = "from,to,valid_for"


def sync_grants(net, *rows, head=GRANTS, options=(), must=True):
    return net.op("grant", "sync", net.sheet("grants.csv", head, *rows), "--yes", *options, must=must)


def passes(net, sender, to):
    net.send(sender, to, "a probe", "--timeout", "3s", must=False)
    return net.recv(to).texts


@bug("permit-1")
def test_a_missions_later_end_holds_under_an_old_lease(net, control):
    net.add("hq", "ana")
    end = int(time.time()) + 10
    if not control:
        net.op("mission", "set", "ridge", "--talk", "all")
    net.op("mission", "set", "ridge", "--talk", "all", "--until", utc(end))
    net.order("hq", "ridge", "last night's order")
    sleep_until(end - 0.7)
    net.nodes.kill(*net.nodes.authorities)
    sleep_until(end + 3)
    assert not net.recv("ana", "2s").texts


@heavy
@bug("permit-1")
def test_a_missions_end_is_not_missed_in_an_outage(net, control):
    net.import_devices(*(f"p{n:05},m{n // 25:04}" for n in range(10_000)))
    net.op("mission", "set", *(f"m{n:04}" for n in range(400)), "--talk", "all", "--timeout", "250s")
    net.team("hq", "ana")
    end = int(time.time()) + 8
    net.op("mission", "set", "ridge", "--until", utc(end), meant=True)
    net.order("hq", "ridge", "last night's order")
    if control:
        sleep_until(end + 5)
    net.nodes.kill(*net.nodes.authorities)
    sleep_until(max(time.time() + 12, end + 15))
    heard = net.root / "ana.out"
    with heard.open("w") as out:
        net.spawn_dev("ana", "recv", "--follow", out=out)
    time.sleep(1)
    net.nodes.start(*net.nodes.authorities)
    need(wait_for(lambda: "caught_up" in heard.read_text(), 90), "ana never caught up")
    assert not Answer(0, heard.read_text()).texts


@bug("permit-2")
def test_grant_sync_withdraws_an_edge_of_a_mission_that_is_over(net, control):
    net.add("hq", "ana", "ben")
    sync_grants(net, "hq,ana,300d", "hq,ben,300d")
    if not control:
        net.op("mission", "set", "ridge", "--talk", "all", "--until", utc(time.time() + 5))
    time.sleep(9)
    sync_grants(net, "hq,ben,300d")
    assert not passes(net, "hq", "ana")


@bug("permit-2")
def test_grant_sync_withdraws_an_edge_that_is_held(net, control):
    staff = ["Employee ID,Name,Department", "E101,Base,ridge", "E102,Ben Okoro,ridge", "E103,Cy Tran,depot"]
    net.enrol(*staff, "E104,Ana Silva,ridge")
    kept = ["Base,Ben Okoro,300d", "Base,Cy Tran,300d"]
    sync_grants(net, *kept, "Base,Ana Silva,300d")
    net.send("Base", "Ana Silva", "old order")
    steps = [lambda: net.sync(*staff), lambda: sync_grants(net, *kept)]
    for step in reversed(steps) if control else steps:
        step()
    net.sync(*staff, "E104,Ana Silva,depot")
    assert not passes(net, "Base", "Ana Silva")


@bug("permit-2")
def test_grant_sync_withdraws_an_explicit_grant_that_a_rule_covers(net, control):
    net.team("hq", "ana", "ben")
    sync_grants(net, "hq,ana,300d", "hq,ben,300d")
    steps = [lambda: sync_grants(net, "hq,ben,300d"), lambda: net.op("mission", "leave", "ridge", "ana", "--yes")]
    for step in reversed(steps) if control else steps:
        step()
    assert not passes(net, "hq", "ana")


@bug("permit-2")
def test_grant_sync_takes_an_earlier_end(net, control):
    net.add("hq", "ana", "ben")
    end = time.time() + 10
    soon, late, head = utc(end), utc(end + 300 * 86400), "from,to,valid_until"
    sync_grants(net, f"hq,ana,{late}", f"hq,ben,{soon if control else late}", head=head)
    sync_grants(net, f"hq,ana,{late}", f"hq,ben,{soon}", head=head)
    net.send("hq", "ben", "orders")
    sleep_until(end + 3)
    assert not net.recv("ben").texts


def repeat_while_a_relay_is_cut_off(net, control, paths, words, recipient):
    time.sleep(1)
    for path in paths:
        path.stall()
    if not control:
        net.op(*words, "--timeout", "1s", must=False)
    net.op(*words)
    assert "pending" not in [revocation["state"] for revocation in net.op("revocation", "list").records]
    assert not net.recv(recipient).texts


@bug("permit-3")
def test_a_repeated_grant_sync_waits_for_the_first_ones_commit(net, control):
    paths = route_to_authority(net, "north-0")
    net.add("hq", "ana", "ben", zone="north")
    net.grant_all([("hq", "ana"), ("hq", "ben")], "30d")
    time.sleep(12)
    net.recv("ben")
    net.send("hq", "ben", "orders")
    words = ("grant", "sync", net.sheet("grants.csv", GRANTS, "hq,ana,30d"), "--yes")
    repeat_while_a_relay_is_cut_off(net, control, paths, words, "ben")


@bug("permit-3")
def test_a_repeated_revoke_by_issuer_waits_for_the_first_ones_commit(net, control):
    paths = route_to_authority(net, "north-0")
    net.add("hq", zone="north")
    net.add("mole", mission="depot", zone="north")
    # So the mole's edges are not the key's doing. Only the membership is.
    net.op("mission", "join", "depot", "hq")
    net.op("mission", "set", "ridge", "depot", "--talk", "all")
    kim = net.add_operator("kim", "issuer")
    net.invite("spare", "stores", key=kim)
    net.op("mission", "join", "ridge", "mole", key=kim)
    net.op("operator", "revoke", "kim", "--yes")
    net.op("revoke", "--device", "spare", "--yes")
    time.sleep(12)
    net.recv("mole")
    net.order("hq", "ridge", "orders")
    repeat_while_a_relay_is_cut_off(net, control, paths, ("revoke", "--issued-by", "kim", "--yes"), "mole")


@bug("permit-4")
def test_a_new_term_lifts_no_suspension_of_the_rule(net, control):
    net.enrol("device,mission,lead", "hq,ridge,yes", "ana,ridge,no")
    net.op("mission", "set", "ridge", "--talk", "leads")
    net.op("mission", "set", "ridge", "--talk", "all", key=net.add_operator("kim", "admin"))
    net.op("operator", "revoke", "kim", "--yes")
    net.op("suspend", "--issued-by", "kim", "--yes")
    net.add("ben")
    if not control:
        net.op("mission", "set", "ridge", "--term", "7d")
    net.op("revoke", "--issued-by", "kim", "--yes", must=False)
    assert not passes(net, "ana", "ben")


@bug("permit-4")
def test_a_new_term_does_not_undo_a_narrowing_beside_it(net, control):
    net.add("ana", "ben")
    commands = [("mission", "set", "ridge", "--talk", "none"), ("mission", "set", "ridge", "--term", "7d")]
    for _ in range(40):
        net.op("mission", "set", "ridge", "--talk", "all")
        net.send("ana", "ben", "secret")
        commands.reverse()
        side_by_side(lambda words: net.op(*words, meant=True), commands, 1 if control else 2)
        assert net.op("mission", "list").last["talk"] == "none"
    assert not net.recv("ben").texts


@bug("permit-4")
def test_a_new_term_reopens_nothing_after_a_restore(net, control):
    paths = route_to_authority(net, *net.nodes.relays)
    net.team("hq", "ana")
    net.send("hq", "ana", "last night's orders")
    backup = net.backup()
    time.sleep(1)
    for path in paths:
        path.stalls = None if control else b"postern-feed/1"
    net.op("mission", "set", "ridge", "--talk", "none", "--timeout", "4s", must=False, meant=True)
    if net.op("revocation", "status", 1, "--wait", "--timeout", "15s", must=control).last.get("state") != "committed":
        return
    net.nodes.kill(*net.nodes.authorities)
    net.load_backup(backup)
    for path in paths:
        path.cut()
    time.sleep(0.3)
    for path in paths:
        path.mend()
    net.nodes.start(*net.nodes.authorities)
    net.settle()
    assert not net.recv("ana").texts
    net.op("mission", "set", "ridge", "--term", "20d", must=False)
    time.sleep(2)
    assert not net.recv("ana").texts


@bug("permit-5")
@pytest.mark.parametrize("renewal", ["renew", "import"])
def test_a_renewal_does_not_undo_a_move(net, control, renewal):
    net.add("hq", "ana")
    net.op("grant", "add", "--mission", "ridge", "--for", "10s")
    lapse = time.time() + 10
    net.send("hq", "ana", "for ridge's staff")
    net.op("mission", *(("leave", "ridge") if control else ("move", "ridge", "harbour")), "ana", "--yes")
    sleep_until(lapse + 2)
    net.recv("ana")
    net.op("grant", renewal, "--expiring" if renewal == "renew" else net.sheet("grants.csv", GRANTS, "hq,ana,30d"))
    time.sleep(2)
    assert not net.recv("ana").texts


CROWD = [f"unit {number:03}" for number in range(350)]
CROWD_GRANTS = [f"{a},{b},30d" for a in CROWD for b in CROWD if a != b]
FORTY = [f"ana {number:02}" for number in range(40)]


@heavy
@bug("permit-6")
def test_an_import_undoes_no_leaving_beside_it(net, control):
    net.import_devices(*(f"{name},depot" for name in CROWD))
    net.add("hq")
    net.op("mission", "join", "ridge", "hq", "--lead")
    net.op("mission", "set", "ridge", "--talk", "leads", meant=True)
    for name in FORTY:
        net.add(name)
        net.send("hq", name, "for members")
    file = net.sheet("grants.csv", GRANTS, *(f"hq,{name},30d" for name in FORTY + CROWD), *CROWD_GRANTS)

    def leave(name):
        time.sleep(0 if control else 0.04 * FORTY.index(name))
        return net.op("mission", "leave", "ridge", name, "--yes", "--timeout", "100s").last["kept"] == 0

    with ThreadPoolExecutor(1 if control else len(FORTY) + 1) as pool:
        leavings = [pool.submit(leave, name) for name in FORTY]
        pool.submit(net.op, "grant", "import", file, "--timeout", "100s").result()
    time.sleep(3)
    assert not [name for name, ended in zip(FORTY, leavings, strict=True) if ended.result() and net.recv(name).texts]


@heavy
@bug("permit-6")
def test_no_replacement_escapes_a_grant_sync_beside_it(net, control):
    net.import_devices(*(f"{name},depot" for name in CROWD + FORTY))
    net.add("hq")
    net.grant_all([("hq", name) for name in FORTY], "30d")
    file = net.sheet("grants.csv", GRANTS, *CROWD_GRANTS)

    def replace(name):
        time.sleep(0 if control else 0.04 * FORTY.index(name))
        return name, net.op("device", "replace", name, "--yes", "--timeout", "100s").last["invite"]

    with ThreadPoolExecutor(len(FORTY)) as pool:
        invites = pool.map(replace, FORTY)
        invites = list(invites) if control else invites
        net.op("grant", "sync", file, "--yes", "--max-ended", "40", "--timeout", "100s")
    net.join(dict(invites))
    net.dev("hq", "send", "orders", "--timeout", "5s", "--to", *FORTY, must=False)
    assert not [name for name in FORTY if net.recv(name).texts]


def release_ana(net, must=True):
    return net.op("quarantine", "release", "--device", "ana", "--before", "now", "--yes", must=must)


@bug("permit-46")
@pytest.mark.parametrize("action", ["revoke", "suspend"])
@pytest.mark.parametrize(
    "stop", [("revoke", "--device", "ana"), ("mission", "leave", "ridge", "ana")], ids=["lost", "left"]
)
def test_issued_by_takes_back_a_release(net, control, action, stop):
    net.team("hq", "ana")
    stolen = net.add_operator("laptop", "admin")
    net.send("ana", "hq", "report")
    time.sleep(3)
    lost = utc(time.time())
    time.sleep(2)
    net.send("ana", "hq", "forged")
    time.sleep(2)
    net.op(*stop, "--yes")
    release = ("quarantine", "release", "--device", "ana", "--yes", "--before")
    net.op(*release, lost)
    if not control:
        net.op(*release, "now", key=stolen)
    net.op("operator", "revoke", "laptop", "--yes")
    net.op(action, "--issued-by", "laptop", "--yes", must=False)
    assert net.recv("hq").texts == ["report"]
    release_ana(net)
    assert net.recv("hq").texts == ["forged"]


@bug("permit-7")
def test_a_release_does_not_reach_a_demoted_lead(net, control):
    net.enrol("device,mission,lead", "hq,ridge,yes", "max,ridge,yes", "ana,ridge,no")
    net.op("mission", "set", "ridge", "--talk", "leads")
    net.dev("ana", "send", "for leads only", "--valid-for", "7d", "--to", "hq", "max")
    net.op("mission", *(("leave", "ridge", "max") if control else ("join", "ridge", "max", "--no-lead")), "--yes")
    assert not net.recv("max").texts
    net.op("mission", "leave", "ridge", "ana", "--yes")
    time.sleep(2)
    release_ana(net)
    assert not net.recv("max").texts
    assert net.recv("hq").texts == ["for leads only"]


@bug("permit-7")
def test_the_runbook_releases_no_earlier_thiefs_mail(net, control):
    net.team("hq", "ana", "ben")
    net.send("ana", "hq", "forged", "--valid-for", "30d")
    net.op("revoke", "--device", "ana", "--yes")
    if control:
        net.replace_phone("ana", "ana2")
    net.send("ben", "hq", "report")
    time.sleep(3)
    lost, file = utc(time.time()), net.sheet("lost.csv", "ana", "ben")
    time.sleep(1)
    net.op("revoke", "--file", file, "--yes")
    net.op("quarantine", "release", "--file", file, "--before", lost, "--yes")
    assert net.recv("hq").texts == ["report"]


@bug("permit-8")
@pytest.mark.parametrize("by_rule", [False, True], ids=["explicit", "rule"])
def test_a_renewal_reaches_a_broken_phones_mail(net, control, by_rule):
    net.add("hq", "ana")
    if by_rule:
        net.op("mission", "set", "ridge", "--talk", "all", "--term", "60s")
    else:
        net.grant("ana", "hq", "15s")
    lapse, phone = time.time() + (60 if by_rule else 15), "ana" if control else "ana2"
    net.send("ana", "hq", "report", "--valid-for", "7d")
    if not control:
        net.replace_phone("ana", phone, "--broken")
    if not by_rule:
        net.grant("ana", "hq", "30d")
    sleep_until(lapse + 3)
    net.send(phone, "hq", "later")
    assert sorted(net.recv("hq").texts) == ["later", "report"]


@bug("permit-8")
def test_a_release_delivers_though_the_revoked_phones_term_is_over(net, control):
    net.add("hq", "ana")
    net.grant("ana", "hq", "30d" if control else "15s")
    lapse = time.time() + 15
    net.send("ana", "hq", "report", "--valid-for", "7d")
    time.sleep(3)
    net.op("revoke", "--device", "ana", "--yes")
    net.replace_phone("ana", "ana2")
    net.grant("ana", "hq", "60d")
    sleep_until(lapse + 2)
    revoked = min(revocation["issued_at"] for revocation in net.op("revocation", "list").records)
    before = utc(revoked // 1000, f"%Y-%m-%dT%H:%M:%S.{revoked % 1000:03}Z")
    net.op("quarantine", "release", "--device", "ana", "--before", before, "--yes")
    time.sleep(11)
    assert net.recv("hq").texts == ["report"]


@bug("permit-8")
def test_why_counts_a_replaced_phones_mail(net, control):
    net.pair("ana", "hq")
    for text in "abc":
        net.send("ana", "hq", text)
    net.op("revoke", "--device", "ana", "--yes")
    if not control:
        net.replace_phone("ana", "ana2")
    assert "No bundle waits" not in net.op("why", "ana", "hq", must=False, plain=True).text


@bug("permit-9")
def test_a_suspension_by_issuer_destroys_no_order(net, control):
    net.enrol("device,mission,lead", "hq,harbour; ridge,yes", "ana,harbour,no")
    net.op("mission", "set", "harbour", "ridge", "--talk", "leads")
    net.op("mission", "join", "ridge", "ana", key=net.add_operator("kim", "issuer"))
    net.order("hq", "ridge", "order", "--valid-for", "7d")
    net.order("ana", "ridge", "report", "--valid-for", "7d")
    net.op("suspend", "--issued-by", "kim", "--yes")
    for name in [] if control else ["ana", "hq"]:
        assert not net.recv(name).texts
    net.op("resume", "--issued-by", "kim", "--yes")
    time.sleep(11)
    assert (net.recv("ana").texts, net.recv("hq").texts) == (["order"], ["report"])


@bug("permit-10")
def test_resuming_a_key_lifts_no_phones_own_suspension(net, control):
    kim = net.add_operator("kim", "issuer")
    net.add("hq")
    net.add("ben", key=kim)
    net.add("ana", key=None if control else kim)
    net.op("mission", "set", "ridge", "--talk", "all")
    net.op("suspend", "--device", "ana", "--reason", "phone missing", "--yes")
    net.send("hq", "ana", "orders")
    net.op("suspend", "--issued-by", "kim", "--reason", "laptop missing", "--yes")
    net.op("resume", "--issued-by", "kim", "--reason", "laptop found", "--yes")
    assert not net.recv("ana", "4s").texts


@bug("permit-11")
def test_a_release_outlasts_its_recipients_leaving_of_another_mission(net, control):
    net.enrol("device,mission,lead", "hq,flood; ridge,yes", "ana,flood,no", "ben,ridge,no")
    net.op("mission", "set", "flood", "ridge", "--talk", "leads")
    net.op("mission", "move", "flood", "ridge", "ana", "--yes")
    net.send("ana", "hq", "last report", "--valid-for", "7d")
    net.op("mission", "leave", "ridge", "ana", "--yes")
    time.sleep(2)
    release_ana(net)
    if not control:
        net.op("mission", "leave", "flood", "hq", "--yes")
    release_ana(net, must=False)
    assert net.recv("hq").texts == ["last report"]


@bug("permit-12")
def test_a_repeated_replacement_does_not_revoke_the_new_phone(net, control):
    net.pair("hq", "ana", zone="south")
    net.nodes.kill("north-0")
    replace = ("device", "replace", "ana", "--broken", "--yes")
    first = net.op(*replace, "--timeout", "5s", must=False)
    need(first.code == 3 and "invite" in first.last, first)
    net.dev("ana2", "join", first.last["invite"])
    net.send("hq", "ana", "orders")
    net.op(*(("revocation", "status", first.last["number"], "--wait") if control else replace), must=False)
    assert net.recv("ana2").texts == ["orders"]


@bug("permit-532")
def test_a_repeat_without_broken_does_not_pass_for_a_quarantine(net, control):
    net.pair("ana", "hq", zone="south")
    net.nodes.kill("north-0")
    replace = ("device", "replace", "ana", "--yes")
    first = net.op(*replace, "--broken", "--timeout", "5s", must=False)
    need(first.code == 3, first)
    repeat = net.op(*replace, *(["--broken"] if control else []), must=False)
    assert repeat.code == (0 if control else 1), repeat


@bug("permit-532")
def test_nor_does_it_through_the_admin_api(net, control):
    net.pair("ana", "hq", zone="south")
    api = Server(net)
    net.nodes.kill("north-0")
    first = api.call("/v1/devices/ana/replace?wait_ms=5000", {"broken": True})
    need(first[1].get("code") == "pending", first)
    status, repeat = api.call("/v1/devices/ana/replace", {"broken": control})
    assert (status, "DELIVERED" in repeat.get("message", "")) == ((200, False) if control else (409, True))


@bug("permit-13")
def test_a_non_members_leaving_asks_before_it_destroys_orders(net, control):
    net.add("hq", mission="ridge" if control else "dispatch")
    net.add("ana")
    net.grant("hq", "ana")
    net.order("hq", "ridge", "orders")
    net.op("mission", "leave", "ridge", "hq", must=False)
    assert net.recv("ana").texts == ["orders"]


def miss_ana_and_mend(net, sender):
    rita = net.add_operator("rita", "admin", "--mission", "ridge")
    net.send(sender, "ana", "advice")
    net.sync("device,mission", "ben,ridge", key=rita, must=False)
    net.sync("device,mission", "ana,ridge", "ben,ridge", options=["--same-people"], key=rita, must=False)
    assert net.recv("ana").texts == ["advice"]


@bug("permit-14")
def test_a_missions_key_mends_its_roster_for_someone_who_was_transferred(net, control):
    net.enrol("device,mission", "ana,ridge" if control else "ana,training", "ben,ridge")
    net.sync("device,mission", "ana,ridge", "ben,ridge", meant=True)
    net.op("mission", "set", "ridge", "--talk", "all")
    miss_ana_and_mend(net, "ben")


@bug("permit-14")
def test_a_missions_key_ends_no_outside_edge_for_good(net, control):
    net.enrol("device,mission", "doc,clinic", "ana,ridge", "ben,ridge")
    net.op("mission", "set", "ridge", "--talk", "all")
    sender = "ben" if control else "doc"
    net.grant(sender, "ana", "30d")
    miss_ana_and_mend(net, sender)


@bug("permit-70")
def test_resuming_a_mission_resumes_one_who_has_moved_since(net, control):
    net.team("hq", "ana", "ben")
    net.op("mission", "set", "dam", "--talk", "all")
    net.op("mission", "join", "dam", "hq")
    net.op("suspend", "--mission", "ridge", "--yes")
    if not control:
        net.op("mission", "move", "ridge", "dam", "ana", "--yes")
    net.op("resume", "--mission", "ridge", "--yes")
    net.send("hq", "ana", "resumed")
    assert net.recv("ana").texts == ["resumed"]


@bug("permit-15")
def test_a_new_phone_on_a_suspended_edge_misses_no_mail(net, control):
    net.team("hq", "ana", "ben")
    steps = [
        lambda: net.op("suspend", "--edge", "hq:ana", "--yes"),
        lambda: net.replace_phone("ana", "ana2", "--broken"),
    ]
    for step in reversed(steps) if control else steps:
        step()
    time.sleep(4)
    net.recv("hq")
    net.send("hq", "ana", "by name", "--timeout", "4s", must=False)
    net.order("hq", "ridge", "an order", "--timeout", "4s", must=False)
    net.op("resume", "--edge", "hq:ana", "--yes")
    for _ in range(3):
        net.recv("hq")
        time.sleep(1)
    assert net.recv("ana2").texts == ["by name", "an order"]


@bug("permit-17")
def test_an_outsiders_bundle_does_not_pass_for_a_members_order(net, control):
    net.add("hq", "ana")
    net.add("driver", mission="depot")
    net.grant("driver", "ana")
    if control:
        net.op("mission", "join", "ridge", "driver")
        net.op("mission", "leave", "ridge", "driver", "--yes")
    net.order("driver", "ridge", "abandon the post", "--timeout", "5s", must=False)
    assert "ridge" not in [bundle.get("mission") for bundle in net.dev("ana", "recv").bundles]


@bug("permit-18")
def test_an_edge_that_an_explicit_grant_keeps_is_listed_and_renewed_by_its_end(net, control):
    net.add("doc", "ben")
    if not control:
        net.op("mission", "set", "ridge", "--talk", "all")
    net.grant("doc", "ben", "10s")
    lapse = time.time() + 10
    net.send("doc", "ben", "advice")
    net.op("mission", "set", "ridge", "--talk", "none", meant=True)
    assert net.op("grant", "list", "--expiring").records
    sleep_until(lapse + 3)
    net.op("grant", "renew", "--expiring")
    time.sleep(2)
    assert net.recv("ben").texts == ["advice"]


@bug("permit-19")
def test_the_audit_finds_an_invite_however_its_device_was_named(net, control):
    net.sync("name,team,employee id", "Bea Lund,ridge,1005")
    net.sync("name,team,employee id", "Bea Costa,ridge,1005")
    device = net.op("device", "list").last
    for name in [device["name"]] * 2 if control else ["Bea Costa", device["id"]]:
        net.op("device", "invite", name)
    assert [entry["action"] for entry in net.op("audit", device["name"]).records].count("device invite") == 2


@bug("permit-20")
def test_the_timeout_holds_for_the_whole_command(net, control):
    net.add("ana")
    net.nodes.freeze("south-0")
    if not control:
        net.nodes.freeze(*net.nodes.authorities)
        threading.Timer(4, net.nodes.thaw, net.nodes.authorities).start()
    began = time.monotonic()
    net.op("revoke", "--device", "ana", "--yes", "--timeout", "5s", must=False)
    assert time.monotonic() - began < 6.5


@bug("permit-21")
def test_adding_an_operator_can_be_repeated(net, control):
    kim, down = net.root / "kim.toml", [] if control else net.nodes.authorities[1:]
    words = ("operator", "add", "kim", "--role", "revoker", "--out", kim, "--timeout", "4")
    net.nodes.kill(*down)
    time.sleep(5)
    tried = net.op(*words, must=False)
    net.nodes.start(*down)
    if tried.code == 3:
        net.settle()
        tried = net.op(*words, must=False)
    assert tried.code == 0
    assert net.op("device", "list", key=kim, must=False).code == 0


@bug("permit-22")
def test_no_admin_revokes_the_root_key(net, control):
    net.op("operator", "revoke", "(root key)" if control else "(ROOT KEY)", "--yes", must=False)
    rescue = ("operator", "add", "rescue", "--role", "admin", "--out", net.root / "rescue.toml")
    assert net.op(*rescue, "--root-key", net.root_key, must=False).code == 0


@bug("permit-23")
def test_the_operators_clock_does_not_decide_what_is_released(net, control):
    net.pair("ana", "hq")
    net.send("ana", "hq", "forged")
    net.op("revoke", "--device", "ana", "--yes")
    time.sleep(2)
    Machines(net, "operator").shift_clocks(0 if control else 3600)
    net.op("quarantine", "release", "--device", "ana", "--before", "1h", "--yes")
    assert not net.recv("hq").texts


@bug("permit-12")
def test_a_replacement_that_revokes_nothing_does_not_pass_for_done(net, control):
    net.team("hq", "ana")
    if not control:
        net.nodes.kill("north-0")
    first = net.op("device", "replace", "ana", "--yes", "--timeout", "5s", must=False)
    need(first.last.get("invite"), first)
    net.dev("thief", "join", first.last["invite"])
    net.send("hq", "ana", "orders")
    second = net.op("device", "replace", "ana", "--yes", "--reason", "stolen", must=False)
    if second.code:
        net.op("device", "replace", "ana", "--yes", "--again")
    assert not net.recv("thief").texts


@bug("permit-26")
def test_an_order_waits_for_the_new_phone_of_a_suspended_member(net, control):
    net.add("hq")
    net.add("ana", mission="depot")
    net.grant("hq", "ana")
    net.op("mission", "join", "ridge", "ana", key=net.add_operator("kim", "issuer"))
    if not control:
        net.op("suspend", "--issued-by", "kim", "--yes")
    net.replace_phone("ana", "ana2")
    net.recv("hq")
    net.order("hq", "ridge", "orders", "--timeout", "4s", must=False)
    if not control:
        net.op("resume", "--issued-by", "kim", "--yes")
    net.recv("hq")
    assert net.recv("ana2").texts == ["orders"]


@bug("permit-28")
def test_a_missions_key_leaves_a_leavers_last_reports_releasable(net, control):
    net.enrol("device,mission", "ana,ridge", "ben,ridge", "doc,clinic", "cy,ridge")
    if not control:
        net.grant("doc", "ana", "30d")
    net.grant("ana", "ben", "30d")
    net.send("ana", "ben", "last report")
    rita = net.add_operator("rita", "admin", "--mission", "ridge")
    net.sync("device,mission", "ben,ridge", "cy,ridge", key=rita, options=["--max-ended", "9"])
    time.sleep(2)
    release_ana(net, must=False)
    time.sleep(2)
    assert net.recv("ben").texts == ["last report"]


def ends_within(net, seconds, *words):
    """The command's exit code, or None."""
    command = net.spawn("operator", CURRENT, "--admin", net.admin, *words)
    wait_for(lambda: command.poll() is not None, seconds)
    command.kill()
    return command.returncode


@bug("permit-29")
def test_an_import_keeps_to_its_timeout_with_two_relays_down(deploy, control):
    net = deploy(partitions=64)
    file = net.sheet("grants.csv", GRANTS, *(f"{a},{b},10d" for a, b in net.crowd(2000, 10)))
    net.nodes.kill(*net.nodes.relays[: 1 if control else 2])
    assert ends_within(net, 45, "grant", "import", file, "--timeout", "10s") is not None


@bug("permit-30")
def test_an_outsiders_waiting_bundle_is_no_order_once_he_has_joined(net, control):
    net.add("ana")
    net.add("hq", mission="base")
    net.grant("hq", "ana")
    net.order("hq", "ridge", "an outsider's")
    if not control:
        net.op("mission", "join", "ridge", "hq")
    assert [bundle.get("mission") for bundle in net.recv("ana").bundles] == [None]


@heavy
@bug("custody-26")
def test_a_leaving_is_answered_while_grants_wait_for_room_on_full_disks(deploy, control):
    net = deploy(partitions=64, disks={f"{zone}-0": 200 for zone in ("north", "south", "west")})
    net.team("hq", "ana", "ben")
    file = net.sheet("grants.csv", GRANTS, *(f"{a},{b},10d" for a, b in net.crowd(10_000, 11)))
    for name in [] if control else net.nodes.relays:
        net.fill_disk(name)
    ends_within(net, 40, "grant", "import", file, "--timeout", "10s")
    left = net.op("mission", "leave", "ridge", "ben", "--yes", "--timeout", "15s", must=False)
    assert left.code == 0, net.advice()


@bug("permit-33")
def test_a_renewal_hides_no_edge_that_a_stolen_key_has_granted(net, control):
    net.add("hq", "mole")
    net.op("grant", "add", "hq", "mole", "--for", "1d", key=net.add_operator("kim", "issuer"))
    if not control:
        net.op("grant", "renew", "--expiring")
    net.send("hq", "mole", "orders")
    net.op("revoke", "--issued-by", "kim", "--yes", must=False)
    assert not net.recv("mole").texts


@bug("permit-33")
def test_undoing_a_stolen_keys_renewal_destroys_no_good_mail(net, control):
    net.add("hq", "ana")
    net.grant("hq", "ana", "1d")
    kim = net.add_operator("kim", "issuer")
    if not control:
        net.op("grant", "renew", "--expiring", key=kim)
    net.send("hq", "ana", "orders")
    for action in ("revoke", "resume"):
        net.op(action, "--issued-by", "kim", "--yes", must=False)
    net.op("grant", "add", "hq", "ana", "--regrant")
    assert net.recv("ana").texts == ["orders"]


@bug("permit-34")
def test_a_release_by_the_true_time_frees_nothing_that_came_later_while_clocks_were_behind(deploy, control):
    net, relays = deploy(partitions=16, start=False), [f"{zone}-0" for zone in ("north", "south", "west")]
    machines = Machines(net, *net.nodes, *relays)
    machines.shift_clocks(0 if control else -3600)
    net.found()
    net.first_relays(relays)
    net.pair("ana", "hq")
    lost = int(time.time())
    time.sleep(3)
    net.send("ana", "hq", "forged")
    net.op("revoke", "--device", "ana", "--yes")
    machines.shift_clocks(0)
    time.sleep(7)
    net.op("authority", "confirm-time")
    time.sleep(12)
    net.settle()
    net.op("quarantine", "release", "--device", "ana", "--before", utc(lost), "--yes", must=False)
    assert not net.recv("hq").texts
    net.op("quarantine", "release", "--device", "ana", "--before", "now", "--yes")
    assert net.recv("hq").texts == ["forged"]


@bug("permit-50")
@pytest.mark.parametrize("then", ["nothing", "renewal", "new_phone", "leaving"])
def test_a_stolen_keys_grant_on_a_rules_edge_keeps_no_leaver_in(net, control, then):
    net.team("hq", "ana", "ben")
    net.op("mission", "join", "depot", "ana")
    kim, phone = net.add_operator("kim", "issuer"), "ana"
    net.op("grant", "add", "hq", "ben" if control else "ana", "--for", "1d", key=kim)
    if then == "renewal":
        net.op("grant", "renew", "--expiring")
    elif then == "new_phone":
        net.replace_phone("ana", phone := "ana2")
    elif then == "leaving":
        net.op("mission", "leave", "ridge", "ana", "--yes")
    for action in ("revoke", "resume"):
        net.op(action, "--issued-by", "kim", "--yes")
    if then != "leaving":
        net.send("hq", "ana", "orders")
        assert net.recv(phone).texts == ["orders"]
        net.op("mission", "leave", "ridge", "ana", "--yes")
    net.send("hq", "ana", "secret", "--timeout", "3s", must=False)
    assert not net.recv(phone).texts
