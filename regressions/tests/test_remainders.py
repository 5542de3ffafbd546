"""What earlier fixes have left open: steps in time, a dead custodian, budgets, and senders that go back."""

import os
import time

import pytest
from postern import Outgoing

from harness.command import MIB, need, utc, wait_for
from harness.library import HOUR, accepted, load, seconds, send_recorded
from harness.links import Paths, Proxy, route
from harness.machines import Machines, let_hours_pass

bug, open_bug, heavy = pytest.mark.bug, pytest.mark.open_bug, pytest.mark.heavy

RELAYS = ["north-0", "south-0", "west-0"]


def founded_ahead(deploy, shift):
    """Gives the network, and a function that corrects its time."""
    net = deploy(partitions=8, start=False)
    machines = Machines(net, *net.nodes, *RELAYS)
    machines.shift_clocks(shift)
    net.found()
    net.first_relays(RELAYS)

    def correct():
        machines.shift_clocks(0)
        time.sleep(7)
        net.op("authority", "confirm-time")
        time.sleep(12)
        net.settle()

    return net, correct


@bug("permit-80")
def test_a_grant_lasts_no_longer_for_a_late_correction_of_the_time(deploy, control):
    net, correct = founded_ahead(deploy, 0 if control else 20)
    net.pair("hq", "ana")
    a_day_later = time.time() + 86_400
    time.sleep(20)
    correct()
    assert net.op("grant", "list").last["expires_at"] / 1000 < a_day_later + 5


@bug("permit-121")
def test_a_correction_shortens_an_explicit_term_under_a_rule(deploy, control):
    net, correct = founded_ahead(deploy, 5 * 3600)
    net.add("hq", "ana")
    net.op("mission", "set", "ridge", "--talk", "leads" if control else "all")
    net.grant("hq", "ana", "1d")
    a_day_later = time.time() + 86_400
    correct()
    net.op("mission", "set", "ridge", "--talk", "none", "--yes")
    (grant,) = (it for it in net.op("grant", "list").records if (it["from"], it["to"]) == ("hq", "ana"))
    assert grant["expires_at"] / 1000 < a_day_later + 5


@bug("restore-80")
def test_a_restore_does_not_forget_that_the_time_was_set_back(deploy, control):
    net, correct = founded_ahead(deploy, 5 * 3600)
    net.add("ana", "ben", "cy")
    net.grant("ana", "ben", "5d")
    net.grant("cy", "ana", "5d")
    net.send("cy", "ana", "report", "--valid-for", "2d")
    before = net.backup()
    correct()
    net.restore(net.backup("later") if control else before)
    time.sleep(8)
    net.settle()
    net.replace_phone("cy", "cy2", "--broken")
    net.op("mission", "move", "ridge", "dam", "ben", "--yes")
    assert (net.recv("ana").texts, net.op("grant", "renew", "--expiring", "7d").last["parted"]) == (["report"], 1)


@bug("restore-81")
def test_since_spares_what_was_issued_earlier_while_the_time_was_ahead(deploy, control):
    net, correct = founded_ahead(deploy, 0 if control else 5 * 3600)
    net.add("ana", key=net.add_operator("laptop", "admin"))
    correct()
    lost = time.time()
    net.op("operator", "revoke", "laptop", "--yes")
    assert net.op("revoke", "--issued-by", "laptop", "--since", utc(lost), "--dry-run").last["device_names"] == []


@bug("restore-82")
def test_a_release_frees_what_was_sent_while_the_time_was_ahead(deploy, control):
    net, correct = founded_ahead(deploy, 0 if control else 5 * 3600)
    net.pair("ana", "hq")
    net.send("ana", "hq", "report", "--valid-for", "2d")
    correct()
    net.op("revoke", "--device", "ana", "--yes")
    net.op("quarantine", "release", "--device", "ana", "--before", "now", "--yes")
    assert net.recv("hq").texts == ["report"]


@bug("restore-130")
def test_a_release_by_a_time_from_before_the_correction_frees_no_forgery(deploy, control):
    net, correct = founded_ahead(deploy, 40)
    net.pair("ana", "hq")
    net.send("ana", "hq", "report")
    time.sleep(3)
    lost = time.time() + 40
    time.sleep(4)
    net.send("ana", "hq", "forged")
    time.sleep(4)
    net.op("revoke", "--device", "ana", "--yes")
    if not control:
        correct()
    time.sleep(max(0, lost + 2 - time.time()))
    net.op("quarantine", "release", "--device", "ana", "--before", utc(lost), "--yes")
    assert net.recv("hq", "8s").texts == ["report"]


@bug("restore-82")
def test_a_release_by_the_time_of_a_theft_frees_what_was_sent_while_the_time_was_ahead(deploy, control):
    net, correct = founded_ahead(deploy, 0 if control else 5 * 3600)
    net.pair("ana", "hq")
    net.send("ana", "hq", "report", "--valid-for", "2d")
    correct()
    lost = time.time()
    time.sleep(5)
    net.op("revoke", "--device", "ana", "--yes")
    net.op("quarantine", "release", "--device", "ana", "--before", utc(lost), "--yes")
    assert net.recv("hq").texts == ["report"]


@open_bug("custody-80")
@pytest.mark.parametrize("disk", ["old", "empty"])
def test_new_mail_comes_beside_a_dead_relay_and_one_that_has_lost_data(net, control, disk):
    net.pair("hq", "ana")
    net.nodes.snapshot("north-0")
    net.settle()
    net.send("hq", "ana", "before")
    need(net.recv("ana").texts == ["before"], "not delivered")
    net.nodes.kill(*RELAYS)
    if not control:
        (net.nodes.put_back if disk == "old" else net.nodes.wipe)("north-0")
    net.nodes.start("north-0", "south-0")
    time.sleep(5)
    net.send("hq", "ana", "after")
    assert net.recv("ana", "25s").texts == ["after"]


@heavy
@bug("custody-80")
@pytest.mark.parametrize("restarted", ["north-0", "north-1"], ids=["former", "newcomer"])
def test_new_mail_comes_after_a_death_and_a_restart_during_a_move(deploy, control, restarted):
    net = deploy(partitions=1)
    net.pair("hq", "ana")
    net.send_bytes("hq", "ana", 8 * MIB)
    # The newcomer's links are slow at first, so that the move lasts.
    paths = {net.nodes[name].address: Proxy(net.nodes[name].address, 0, 20_000) for name in RELAYS}
    with net.invite_relay("north-1").settings.open("a") as settings:
        settings.write("\n[routes]\n" + "".join(f'"{to}" = "{via.address}"\n' for to, via in paths.items()))
    net.nodes.start("north-1")
    time.sleep(3)
    net.op("relay", "drain", "north-0", "--timeout", "5s", must=False)
    need(wait_for(lambda: net.relay("north-1")["partitions"], 30), "no move")
    net.nodes.kill("west-0")
    if not control:
        net.nodes.crash_and_restart(restarted)
    for path in paths.values():
        path.bytes_per_second = None
    time.sleep(5)
    net.send("hq", "ana", "after")
    assert len(net.recv("ana", "40s").bundles) == 2


def paths_to_only(net, relay):
    paths = Paths(net)
    for address, path in paths.items():
        if address != net.nodes[relay].address:
            path.cut()
    return paths


@bug("custody-81")
def test_a_text_does_not_wait_for_anothers_large_bundle_on_slow_links_between_zones(deploy, control):
    """The text's sender reaches only the relay that has the large bundle. Control: that bundle is small."""
    net = deploy(partitions=4)
    for path in route(net, "north-0", RELAYS[1:]):
        path.bytes_per_second = 1_000_000
    net.pair("hq", "ana", zone="north")
    net.pair("cy", "di", zone="north")
    paths = paths_to_only(net, "north-0")
    hq, cy = load(net, "hq", paths), load(net, "cy", paths)
    hq.follow()
    cy.follow()
    accepted(cy, cy.send(["di"], b"position", HOUR))
    hq.send(["ana"], os.urandom(1_000 if control else 15 * MIB), HOUR)
    time.sleep(2)
    assert cy.wait_accepted(cy.send(["di"], b"position", HOUR).id, seconds(5))[0].state.name == "ACCEPTED"


QUEUES_AN_ATTACK = """
device = postern.Device.load(sys.argv[1])
print(device.send(["ana"], b"attack".ljust(3 << 20), timedelta(hours=1)).id)
device.close()
"""


@heavy
@bug("custody-82")
def test_branches_keep_their_order_though_the_first_custodians_are_refilled_by_repeats(deploy, control):
    """Control: only the third custodian gets a repeat, and no disk is lost."""
    net = deploy(partitions=4)
    south, phone, links = Machines(net, "south-0"), Machines(net, "hq"), {relay: [] for relay in RELAYS}
    for relay in RELAYS:
        peers = [peer for peer in RELAYS if peer != relay]
        for peer, path in zip(peers, route(net, relay, peers), strict=True):
            links[relay].append(path)
            links[peer].append(path)

    def follow_at(relay, home):
        device = load(net, home, paths_to_only(net, relay))
        device.follow()
        return device

    def repeat_before_repair(relay):
        for path in links[relay]:
            path.bytes_per_second = 100_000
            path.mend()
        time.sleep(3)
        backup = follow_at(relay, f"backup-for-{relay}")
        time.sleep(6)
        backup.close()
        for path in links[relay]:
            path.bytes_per_second = None
        net.settle()
        time.sleep(3)

    phone.boot("first")
    net.pair("hq", "ana", zone="west")
    net.send("hq", "ana", "hello")
    net.recv("ana")
    net.recv("hq")
    net.copy("hq", "early-backup")
    # It reboots before and after, so it cannot tell when it queued the attack.
    time.sleep(6)
    phone.boot("second")
    attack = net.app("hq", QUEUES_AN_ATTACK)
    time.sleep(6)
    for path in links["west-0"]:
        path.cut()
    # The later backups hold it as submitted, but not yet accepted.
    south.delay_syncs(3)
    hq = follow_at("north-0", "hq")
    need(wait_for(lambda: net.relay("north-0")["bundles"], 30, 0.1), "not stored")
    hq.close()
    south.delay_syncs(0)
    for relay in RELAYS:
        net.copy("hq", f"backup-for-{relay}")
    hq = follow_at("north-0", "hq")
    need(hq.wait_accepted(attack, seconds(60))[0].state.name == "ACCEPTED", "not accepted")
    hq.close()
    time.sleep(5)
    restored = follow_at("north-0", "early-backup")
    accepted(restored, restored.send(["ana"], b"retreat", HOUR))
    restored.close()
    time.sleep(5)
    repeat_before_repair("west-0")
    for relay in [] if control else RELAYS[:2]:
        net.nodes.wipe(relay)
        for path in links[relay]:
            path.cut()
        net.nodes.start(relay)
        time.sleep(3)
        repeat_before_repair(relay)
    net.nodes.crash_and_restart(*RELAYS)
    time.sleep(3)
    net.settle()
    assert [text.strip() for text in net.recv("ana").texts] == ["attack", "retreat"]


def costs_until_done(device, budget, calls_max=150):
    """The bytes that each call has moved."""
    costs = []
    for _ in range(calls_max):
        before = device.status().traffic_bytes
        is_done = device.sync(seconds(20), budget).is_done()
        costs.append(device.status().traffic_bytes - before)
        if is_done:
            break
    need(is_done, "never done")
    return costs


@bug("phone-80")
def test_a_budget_is_not_done_while_receipts_wait(net, control):
    names = [f"p{n}" for n in range(60)]
    net.add("lead")
    net.join(net.import_devices(*(f"{name},ridge" for name in names)))
    net.grant_all(("lead", name) for name in names)
    time.sleep(1)
    net.dev("lead", "contacts")
    lead = load(net, "lead")
    order = lead.send(names, b"move at dawn", HOUR)
    need(lead.sync(seconds(30)).is_done(), "not accepted")
    costs_until_done(lead, 2_500)
    need(control or not lead.sync(seconds(20), 2_500).is_done(), "one call was enough")
    for name in names:
        net.recv(name)
    time.sleep(1)
    costs_until_done(lead, 2_500)
    assert {it.state.name for it in lead.deliveries(order.id)} == {"DELIVERED"}


@bug("phone-80")
def test_a_budget_is_not_done_while_a_reopened_edge_has_mail(net, control):
    names = [f"b{n}x" for n in range(6)]
    edges = [f"ana:{name}" for name in names]
    net.team("ana", *names)
    ana = load(net, "ana")
    ana.sync(seconds(20))
    net.op("suspend", "--yes", "--edge", *edges)
    sent = [ana.send([name], os.urandom(15_000), HOUR) for name in names]
    costs_until_done(ana, 3_000)
    for _ in range(0 if control else 3):
        ana.sync(seconds(20), 3_000)
    net.op("resume", "--yes", "--edge", *edges)
    time.sleep(1)
    costs_until_done(ana, 3_000)
    assert {ana.deliveries(it.id)[0].state.name for it in sent} == {"ACCEPTED"}


def with_many_receipts_due(net, control, case):
    net.pair("ana", "hq")
    net.recv("ana")
    ana = load(net, "ana")
    first = ana.send(["hq"], b"position", seconds(8) if case == "expired-in-a-backup" else HOUR)
    ana.close()
    net.copy("ana", "backup")
    # An application that starts for each report makes a run of each, and each run has a receipt.
    for number in range(3 if control else 250):
        ana = load(net, "ana")
        accepted(ana, ana.send(["hq"], b"position", HOUR) if number else first)
        ana.close()
    net.recv("hq")
    time.sleep(9 if case == "expired-in-a-backup" else 2)
    if case == "revoked":
        net.op("revoke", "--edge", "ana:hq", "--yes")
    return load(net, "ana" if case == "revoked" else "backup")


@bug("phone-81")
@pytest.mark.parametrize("case", ["revoked", "submitted-again", "expired-in-a-backup"])
def test_all_of_an_edges_receipts_keep_to_a_budget(net, control, case):
    """The next scene holds a revoked edge's calls to the usual number."""
    costs = costs_until_done(with_many_receipts_due(net, control, case), 2_000, 250 if case == "revoked" else 150)
    assert max(costs) < 2_000 + 3_000
    assert sum(costs) < 250 * 1_000


@bug("phone-784")
def test_each_call_brings_as_many_of_an_edges_last_receipts_as_fit(net, control):
    """A call that had room for two brought one, if the custodians answered before the mail's credit was back."""
    assert len(costs_until_done(with_many_receipts_due(net, control, "revoked"), 2_000, 250)) <= 150


def report_often(net, count):
    """Each start makes a run, and each run has a receipt."""
    for _ in range(count):
        ana = load(net, "ana")
        accepted(ana, ana.send(["hq"], b"position", HOUR))
        ana.close()


@bug("phone-81")
@pytest.mark.parametrize("end", ["revoked", "left"])
def test_an_edges_last_receipts_all_count_though_each_call_is_a_new_start(net, control, end):
    net.team("ana", "hq")
    net.recv("ana")
    ana = load(net, "ana")
    read = [ana.send(["hq"], b"first", HOUR)]
    accepted(ana, read[0])
    ana.close()
    net.copy("ana", "backup")
    report_often(net, 3 if control else 100)
    net.recv("hq")
    time.sleep(2)
    if end == "revoked":
        net.op("revoke", "--edge", "ana:hq", "--yes")
    else:
        net.op("mission", "leave", "ridge", "hq", "--yes")
    for name in ("ana", "backup"):
        for _ in range(150):
            ana = load(net, name)
            is_done = ana.sync(seconds(20), 2_000).is_done()
            assert ana.status().traffic_bytes < 2_000 + 3_000
            waiting, state = ana.outbox(), ana.deliveries(read[0].id)[0].state.name
            ana.close()
            if is_done:
                break
        assert (is_done, waiting, state) == (True, [], "DELIVERED")


@bug("phone-81")
def test_a_question_in_the_middle_of_a_lost_branchs_receipts_keeps_to_a_budget(net, control):
    net.pair("ana", "hq")
    net.recv("ana")
    net.copy("ana", "backup")
    report_often(net, 3 if control else 100)
    net.recv("hq")
    backup = load(net, "backup")
    accepted(backup, backup.send(["hq"], b"brief", seconds(15)))
    backup.go_offline()
    expires = time.monotonic() + 15
    for _ in range(15):
        backup.sync(seconds(20), 2_000)
    time.sleep(max(0, expires + 2 - time.monotonic()))
    assert max(costs_until_done(backup, 2_000)) < 2_000 + 3_000


@pytest.mark.parametrize(
    "is_keyed", [pytest.param(False, marks=bug("phone-81")), pytest.param(True, marks=bug("phone-105"))]
)
def test_a_question_about_a_bundle_that_may_have_two_numbers_keeps_to_a_budget(net, control, is_keyed):
    net.add("ana")
    invite = net.invite("hq")
    net.grant("ana", "hq")
    ana = load(net, "ana")
    need(wait_for(lambda: ana.sync(seconds(20)).is_done() and ana.contacts(), 20), "no grant")
    ana.set_failover(is_keyed)
    terms = ["hq"], b"position", ana.time() + 12_000
    first = send_recorded(net, ana, "first", *terms) if is_keyed else ana.send_until(*terms)
    expires = time.monotonic() + 12
    ana.close()
    net.copy("ana", "backup")
    net.dev("hq", "join", invite)
    report_often(net, 3 if control else 100)
    time.sleep(max(0, expires + 2 - time.monotonic()))
    net.recv("hq")
    backup = load(net, "backup")
    costs = costs_until_done(backup, 2_000)
    time.sleep(2)
    costs += costs_until_done(backup, 2_000)
    need(backup.deliveries(first.id)[0].state.name in ("EXPIRED", "UNKNOWN"), "it has no outcome")
    assert max(costs) < 2_000 + 3_000


@bug("truth-81")
def test_a_report_counts_numbers_that_were_used_again_after_their_receipts_had_gone(net, control):
    net.pair("hq", "ana")
    net.recv("hq")
    net.copy("hq", "backup")

    def send_and_read(home, count):
        hq = load(net, home)
        hq.sync(seconds(10))
        accepted(hq, hq.send_all([Outgoing(to=["ana"], payload=b"order", valid_for=seconds(120))] * count)[-1])
        hq.close()
        return len(net.recv("ana", "60s").bundles)

    # Relays keep an edge's last 8 receipts, and a list of the last 1,000 handovers.
    read = sum(send_and_read("hq", 150) for _ in range(12))
    let_hours_pass(net, 4, "ana")
    time.sleep(15)
    read += send_and_read("hq" if control else "backup", 150)
    total = net.revoke_and_report("ana")["total"]
    assert total["acknowledged"] + total["maybe_handed"] + total["unknown"] >= read
