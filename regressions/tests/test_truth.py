"""What senders, recipients and operators are told."""

import base64
import json
import os
import select
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from postern import Outgoing, PosternError, State

from harness.command import need, released, sleep_until, utc, wait_for
from harness.library import HOUR, accepted, bundles, load, read_without_signing, seconds, send_recorded
from harness.links import Paths, route_to_authority
from harness.machines import Machines, let_hours_pass

bug, open_bug, heavy = pytest.mark.bug, pytest.mark.open_bug, pytest.mark.heavy


def may_have_been_read(report):
    return sum(report["total"][kind] for kind in ("acknowledged", "maybe_handed", "unknown"))


def stolen_and_copied(net):
    net.pair("hq", "ana")
    net.recv("ana")
    net.copy("ana", "copy")


@bug("truth-1")
@pytest.mark.parametrize("how", ["kill", "stop"])
def test_a_report_does_not_call_a_read_bundle_expired_after_a_restart(net, control, how):
    stolen_and_copied(net)
    net.send("hq", "ana", "secret order", "--valid-for", "15s")
    expiry, (thief, _) = time.time() + 15, read_without_signing(net, "copy", 1)
    relay = net.nodes.at(thief.status().relay)
    thief.close()
    if not control:
        getattr(net.nodes, how)(relay)
        net.nodes.start(relay)
    sleep_until(expiry + 1)
    net.recv("ana")
    time.sleep(2)
    assert may_have_been_read(net.revoke_and_report("ana")) == 1


@bug("truth-1")
def test_a_report_calls_none_of_1200_read_bundles_expired(net, control):
    count = 900 if control else 1200
    stolen_and_copied(net)
    hq = load(net, "hq")
    hq.sync(seconds(20))
    expiry = time.time() + 20
    accepted(hq, hq.send_all([Outgoing(to=["ana"], payload=b"order", valid_for=seconds(20))] * count)[-1])
    hq.close()
    read_without_signing(net, "copy", count)[0].close()
    sleep_until(expiry + 5)
    net.recv("ana")
    time.sleep(2)
    assert may_have_been_read(net.revoke_and_report("ana")) == count


@bug("truth-2")
@pytest.mark.parametrize("case", ["expired", "not-member", "standby"])
def test_a_sender_does_not_hear_never_had_of_a_bundle_that_was_read(net, control, case):
    net.pair("hq", "ana")
    net.recv("ana")
    if case == "standby":
        net.dev("ana", "settings", "--failover", "on")
    net.copy("ana", "backup")
    to = ("--mission", "ridge") if case == "not-member" else ("--valid-for", "15s", "--to", "ana")
    sent, expiry, paths = net.dev("hq", "send", *to, "--", "x" * 12000).last["id"], time.time() + 15, Paths(net)
    for path in paths.values():
        path.uplink_dies_after = None if case == "standby" else 10000
    ana, read = load(net, "ana", paths), []
    ana.follow()
    need(wait_for(lambda: read.extend(bundles(ana)) or read, 15, 0.02), "the phone did not get the bundle")
    for path in paths.values():
        path.cut()
    ana.confirm(read[0].number)
    ana.close()
    if not control:
        net.copy("backup", "ana")
    net.op("mission", "leave", "ridge", "ana", "--yes") if case == "not-member" else sleep_until(expiry + 1)
    net.recv("ana")
    assert not {"expired", "not_member"} & set(net.outcomes("hq", sent))


@bug("truth-2")
def test_a_standbys_notice_does_not_turn_unknown_into_expired(net, control):
    net.team("hq", "ana")
    net.dev("hq", "settings", "--failover", "on")
    net.copy("hq", "standby")
    net.send("ana", "hq", "two wounded", "--valid-for", "8s")
    primary, line = net.spawn_dev("hq", "recv", "--timeout", "20s"), b""
    # The line break stays in the pipe, so the report is not confirmed.
    while not line.endswith(b"}"):
        need(select.select([primary.stdout], [], [], 20)[0], "the primary got nothing")
        line += os.read(primary.stdout.fileno(), 1)
    primary.kill()
    need(base64.b64decode(json.loads(line)["payload_base64"]) == b"two wounded", line)
    time.sleep(12)
    told = net.recv("ana").of("outcome")
    net.recv("hq" if control else "standby")
    time.sleep(1)
    assert "expired" not in [outcome["state"] for outcome in told + net.recv("ana").of("outcome")]


def cancel(net, bundle, timeout="10s"):
    return net.dev("hq", "cancel", bundle, "--timeout", timeout, must=False).last.get("state")


@bug("truth-3")
def test_maybe_blocks_an_order_whose_answer_was_missed(net, control):
    net.team("hq", "ana", zone="north")
    frozen = [] if control else ["south-0", "west-0"]
    net.nodes.freeze(*frozen)
    order = net.order("hq", "ridge", "cross the bridge", "--timeout", "1s", must=False).last["id"]
    net.nodes.thaw(*frozen)
    time.sleep(2)
    net.op("mission", "leave", "ridge", "ana", "--yes")
    net.recv("hq", "5s")
    answer = cancel(net, order)
    net.op("mission", "join", "ridge", "ana")
    net.recv("hq", "5s")
    cancel(net, order)
    time.sleep(2)
    assert not (net.recv("ana").texts and answer in ("maybe", "cancelled"))


@bug("truth-3")
def test_a_cancellation_reaches_the_relays_over_a_suspended_edge(net, control):
    net.team("hq", "ana")
    down = [] if control else net.nodes.authorities
    net.nodes.kill(*down)
    time.sleep(11)
    sent = net.send("hq", "ana", "cross the bridge").last["id"]
    net.nodes.start(*down)
    net.op("suspend", "--edge", "hq:ana", "--yes", "--timeout", "60s")
    net.settle()
    for _ in range(3):
        cancel(net, sent, "8s")
    net.op("resume", "--edge", "hq:ana", "--yes")
    assert not net.recv("ana").texts


@bug("truth-3")
def test_past_an_edges_limit_cancel_does_not_say_maybe(net, control):
    net.pair("hq", "ana")
    hq = load(net, "hq")
    drafts = [hq.send(["ana"], b"draft", 24 * HOUR) for _ in range(900 if control else 1001)]
    accepted(hq, drafts[-1])
    for draft in drafts:
        hq.cancel(draft.id, seconds(20))
    hq.close()
    net.recv("ana")
    answer = cancel(net, net.send("hq", "ana", "open fire").last["id"])
    assert not (net.recv("ana").texts and answer in ("maybe", "cancelled"))


@bug("truth-4")
def test_a_standbys_repeat_does_not_outlive_its_order(net, control):
    net.pair("hq", "scout")
    net.recv("hq")
    net.dev("hq", "settings", "--failover", "on")
    net.copy("hq", "standby")
    primary = load(net, "hq")
    primary.sync(seconds(20))
    with pytest.raises(PosternError.Permanent):
        primary.send(["scout"], b"advance", seconds(10), idempotency_key="order-17")
    deadline = primary.time() + (3_600_000 if control else 10_000)
    accepted(primary, send_recorded(net, primary, "order-17", ["scout"], b"advance", deadline))
    accepted(primary, primary.send(["scout"], b"retreat", HOUR))
    primary.close()
    time.sleep(13)
    assert net.recv("scout").texts == ["advance"] * control + ["retreat"]
    standby = load(net, "standby")
    standby.sync(seconds(20))
    repeat = accepted(standby, send_recorded(net, standby, "order-17", ["scout"], b"advance", deadline))
    assert control or standby.deliveries(repeat.id)[0].state.name == "UNKNOWN"
    assert not net.recv("scout").texts


@bug("truth-5")
def test_a_bundle_that_expires_behind_a_closed_edge_ends(net, control):
    net.team("hq", "ana", "ben")
    net.add("cy", mission="harbour")
    net.grant("hq", "cy", "5s")
    net.dev("hq", "recv")
    net.op("mission", "leave", "ridge", "ana", "--yes")
    net.op("suspend", "--edge", "hq:ben", "--yes")
    time.sleep(6)
    if control:
        net.dev("hq", "recv")
    untold = {"ana"} if control else {"ana", "ben", "cy"}
    for name in sorted(untold):
        net.send("hq", name, "wait for me", "--valid-for", "6s", "--timeout", "2s", must=False)

    def is_told_of_all():
        untold.difference_update(outcome["to"] for outcome in net.dev("hq", "recv").of("outcome"))
        return not untold

    assert wait_for(is_told_of_all, 40, 3)


def send_on_two_branches(net, control, count):
    """Ten bundles, a restore of the sender, and `count` more."""
    net.add("hq", "ana")
    net.grant("hq", "ana", "90d")
    net.recv("hq")
    net.copy("hq", "backup")
    for n in range(10):
        net.send("hq", "ana", f"old {n}", "--valid-for", "10m")
    if not control:
        net.copy("backup", "hq")
    time.sleep(3)
    for n in range(count):
        net.send("hq", "ana", f"new {n}", "--valid-for", "10m")


@bug("truth-6")
def test_a_report_counts_what_was_read_on_a_second_branch(net, control):
    send_on_two_branches(net, control, 1)
    thief, read = read_without_signing(net, "ana", 11)
    thief.confirm(read[9].number)
    time.sleep(0.5)
    relay = net.nodes.at(thief.status().relay)
    thief.close()
    net.nodes.crash_and_restart(relay)
    net.settle()
    time.sleep(7)
    let_hours_pass(net, 3)
    time.sleep(10)
    assert may_have_been_read(net.revoke_and_report("ana")) >= 11


@bug("truth-6")
def test_a_report_counts_what_was_signed_for_on_an_old_branch(net, control):
    send_on_two_branches(net, control, 10)
    need(len(net.recv("ana").texts) == 20, "the bundles did not come")
    time.sleep(7)
    let_hours_pass(net, 3, "hq")
    # With a bundle waiting, relays sift this edge's receipts at once, and not only on the hour.
    net.send("hq", "ana", "not collected")
    time.sleep(8)
    assert may_have_been_read(net.revoke_and_report("ana")) >= 20


def in_order(*answers):
    """The texts of the bundles that pass for being in order."""
    pairs = [pair for answer in answers for pair in zip(answer.bundles, answer.texts, strict=True)]
    return [text for bundle, text in pairs if not bundle.get("late")]


RETREATS = """
import sys, postern
from datetime import timedelta
device = postern.Device.load(sys.argv[1])
device.wait_accepted(device.send(["ana"], b"2 retreat", timedelta(hours=1)).id, timedelta(seconds=20))
device.close()
"""


@bug("truth-7")
def test_a_rolled_back_senders_bundle_does_not_jump_ahead(net, control):
    net.pair("hq", "ana")
    net.send("hq", "ana", "0 before the snapshot")
    net.copy("hq", "snapshot")
    taken = time.monotonic()
    time.sleep(10)
    net.send("hq", "ana", "1 advance")
    time.sleep(15)
    net.copy("snapshot", "hq")
    # A snapshot takes back the disk and every clock, and keeps the boot.
    back = 0 if control else int(time.monotonic() - taken) - 1
    Machines(net, "hq").shift_clocks(-back)
    clocks = ("unshare", "--time", "--fork", f"--boottime=-{back}", f"--monotonic=-{back}")
    need(net.spawn("hq", *clocks, sys.executable, "-c", RETREATS, net.home("hq")).wait() == 0, "the send failed")
    got = net.recv("ana")
    assert len(got.texts) == 3
    assert in_order(got) == sorted(in_order(got))


def queue_offline(net, *, mission=None):
    """Leaves `1 advance` in hq's outbox, and backs hq up."""
    hq = load(net, "hq")
    sent = hq.send_to_mission(mission, b"1 advance", HOUR) if mission else hq.send(["ana"], b"1 advance", HOUR)
    hq.close()
    net.copy("hq", "backup")
    return sent.id


@bug("truth-7")
def test_a_restored_senders_old_order_does_not_pass_for_a_late_joiners_newest(net, control):
    net.team("hq", "ana")
    net.add("cy", mission="harbour")
    first = queue_offline(net, mission="ridge")
    net.outcomes("hq", first, wait=1)
    net.op("mission", "join", "ridge", "cy")
    net.recv("hq")
    net.order("hq", "ridge", "2 retreat")
    before = net.recv("cy")
    time.sleep(3)
    if not control:
        net.copy("backup", "hq")
    net.outcomes("hq", first, wait=3, until=())
    assert in_order(before, net.recv("cy")) == ["2 retreat"]


@bug("truth-7")
def test_with_both_ends_restored_an_old_order_does_not_pass_for_the_newest(net, control):
    net.pair("hq", "ana")
    net.recv("hq")
    net.recv("ana")
    net.copy("ana", "ana-backup")
    first = queue_offline(net, mission="ridge")
    net.outcomes("hq", first, wait=1)
    need(net.recv("ana").texts == ["1 advance"], "the first order did not come")
    net.send("hq", "ana", "2 retreat")
    time.sleep(3)
    net.copy("backup", "hq")
    if not control:
        net.copy("ana-backup", "ana")
    before = net.recv("ana")
    net.outcomes("hq", first, wait=3)
    assert in_order(before, net.recv("ana"))[-1] == "2 retreat"


@bug("truth-8")
def test_a_bundle_that_was_given_up_does_not_go_after_a_restore(net, control):
    net.add("hq", "ana")
    net.recv("hq")
    sent = queue_offline(net)
    told = net.outcomes("hq", sent, until=["no_grant"])
    net.grant("hq", "ana")
    net.send("hq", "ana", "stay where you are")
    time.sleep(3)
    if not control:
        net.copy("backup", "hq")
    net.outcomes("hq", sent, wait=4)
    assert not ("no_grant" in told and "1 advance" in net.recv("ana").texts)


REPORTS = """
device = postern.Device.load(sys.argv[1])
print(device.send(["ana"], b"fresh report", timedelta(seconds=int(sys.argv[2]))).id)
device.close()
"""


def queue_after_a_reboot(net, silence, validity):
    net.pair("hq", "ana")
    net.recv("hq")
    time.sleep(silence)
    machine = Machines(net, "hq")
    machine.boot("second")
    return machine, net.app("hq", REPORTS, validity)


@bug("truth-9")
def test_a_valid_bundle_is_not_called_expired_after_two_reboots(net, control):
    machine, bundle = queue_after_a_reboot(net, silence=20, validity=15)
    queued = time.monotonic()
    machine.boot("second" if control else "third")
    told, got = net.outcomes("hq", bundle, wait=3), net.recv("ana")
    need(time.monotonic() - queued < 10, "too slow")
    assert "expired" not in told + net.outcomes("hq", bundle, wait=3) + [it["reason"] for it in got.of("skipped")]


@bug("truth-9")
def test_a_bundle_that_was_queued_just_now_arrives_or_can_be_sent_again_after_two_reboots(net, control):
    machine, bundle = queue_after_a_reboot(net, silence=20, validity=15)
    queued = time.monotonic()
    machine.boot("second" if control else "third")
    told, got = net.outcomes("hq", bundle, wait=3), net.recv("ana")
    need(time.monotonic() - queued < 10, "too slow")
    if not control:
        assert (told, got.texts, got.of("skipped")) == (["in_doubt"], [], [])
        assert [it["id"] for it in net.dev("hq", "unsent").records] == [bundle]
        net.dev("hq", "resend", bundle)
        got = net.recv("ana")
    assert got.texts == ["fresh report"], told


@bug("truth-9")
def test_an_accepted_copy_is_not_dropped_for_another_copys_earlier_date(net, control):
    machine, bundle = queue_after_a_reboot(net, silence=40, validity=30)
    queued, got = time.monotonic(), []
    net.copy("hq", "backup")
    if not control:
        machine.boot("third")
        net.outcomes("hq", bundle, wait=3)
        got = net.recv("ana").texts
    net.copy("backup", "hq")
    machine.boot("second")
    net.outcomes("hq", bundle, wait=1)
    is_accepted = net.dev("hq", "outbox").last.get("state") == "accepted"
    got += net.recv("ana").texts
    need(time.monotonic() - queued < 24, "too slow")
    assert got or not is_accepted


@bug("truth-10")
def test_caught_up_does_not_come_without_a_renewed_edges_bundle(net, control):
    paths = route_to_authority(net, "north-0")
    net.add("hq", "ana", zone="north")
    net.recv("ana")
    net.grant("hq", "ana", "10s")
    lapse = time.time() + 10
    net.send("hq", "ana", "hold the bridge")
    sleep_until(lapse + 2)
    for path in [] if control else paths:
        path.stall()
    net.grant("hq", "ana")
    got = net.recv("ana")
    assert got.code or got.texts


@bug("truth-12")
def test_the_preview_of_a_release_names_an_edge_that_stays_closed(net, control):
    net.pair("ana", "hq")
    net.send("ana", "hq", "report")
    time.sleep(2)
    if not control:
        net.op("suspend", "--edge", "ana:hq", "--yes")
    net.op("revoke", "--device", "ana", "--yes")
    release = ("quarantine", "release", "--device", "ana", "--before", "now")
    preview = net.op(*release, "--dry-run", plain=True, must=control)
    net.op(*release, "--yes", must=control)
    assert net.recv("hq").texts or "suspended" in preview.text + preview.errors


@bug("truth-14")
@pytest.mark.parametrize("outage", ["two-relays", "every-node"])
def test_a_report_is_vouched_for_once_every_node_is_back(deploy, control, outage):
    net = deploy(partitions=16)
    net.pair("ana", "ben")
    net.send("ana", "ben", "read")
    net.recv("ben")
    net.send("ana", "ben", "waiting")
    if outage == "every-node":
        net.op("revoke", "--device", "ben", "--yes")
        time.sleep(3 * control)
        net.nodes.crash_and_restart(*net.nodes)
    else:
        down = net.nodes.relays[2 if control else 1 :]
        net.nodes.kill(*down)
        need(net.op("revoke", "--device", "ben", "--yes", "--timeout", "4s", must=False).code == 3, "not pending")
        time.sleep(16)
        net.nodes.start(*down)
    net.settle()
    net.op("revocation", "status", 1, "--wait")
    assert wait_for(lambda: net.op("revocation", "report", 1).last["devices"][0]["vouched"], 30, 2)


@bug("truth-15")
def test_send_does_not_say_that_held_mail_will_not_arrive(net, control):
    net.team("hq", "ana")
    # She never joins, so `send` waits.
    net.invite("late")
    keyed = ("hq", "ana", "keyed", "--idempotency-key", "k")
    net.send(*keyed)
    with ThreadPoolExecutor() as pool:
        words = ("send", "--to", "ana", "late", "--timeout", "6s", "--", "order")
        waiting = pool.submit(net.dev, "hq", *words, must=False)
        time.sleep(1.5)
        if not control:
            net.op("mission", "leave", "ridge", "ana", "--yes")
    codes = {"order": waiting.result().code, "keyed": net.send(*keyed, must=False).code}
    if not control:
        net.op("mission", "join", "ridge", "ana")
    assert not [text for text in net.recv("ana").texts if codes[text] == 1]


@bug("truth-16")
@pytest.mark.parametrize("has_left", [False, True], ids=["in-the-outbox", "at-the-relays"])
def test_an_order_that_was_queued_offline_is_cancelled_for_certain(net, control, has_left):
    net.team("hq", "ana")
    time.sleep(1)
    net.nodes.freeze(*net.nodes.relays)
    to = ("--to", "ana") if control else ("--mission", "ridge")
    sent = net.dev("hq", "send", "--timeout", int(has_left), *to, "--", "advance", must=False).last
    net.nodes.thaw(*net.nodes.relays)
    need(sent["state"] == "queued", sent)
    if has_left:
        time.sleep(2)
        net.dev("hq", "recv")
    assert cancel(net, sent["id"], "30s") == "cancelled"


@bug("truth-17")
def test_a_cancelled_orders_notice_does_not_say_not_member(net, control):
    net.team("hq", "ana")
    order = net.order("hq", "ridge", "advance").last["id"]
    if not control:
        net.op("mission", "leave", "ridge", "ana", "--yes")
        net.op("mission", "join", "ridge", "ana")
    net.dev("hq", "cancel", order)
    assert [notice["reason"] for notice in net.recv("ana").of("skipped")] == ["cancelled"]


@bug("truth-17")
def test_a_bundle_that_expires_before_its_recipient_joins_leaves_a_notice(net, control):
    net.add("hq")
    invite = net.invite("ana")
    if control:
        net.dev("ana", "join", invite)
    net.grant("hq", "ana")
    first = net.send("hq", "ana", "first", "--valid-for", "8s", "--timeout", "2s", must=False).last["id"]
    net.send("hq", "ana", "second", "--timeout", "2s", must=False)
    time.sleep(9)
    net.outcomes("hq", first, wait=2)
    if not control:
        net.dev("ana", "join", invite)
    net.outcomes("hq", first, wait=2, until=())
    got = net.recv("ana")
    assert (got.texts, len(got.of("skipped"))) == (["second"], 1)


@bug("truth-19")
@pytest.mark.parametrize("obstacle", ["authority-down", "key-revoked"])
def test_verify_passes_no_retired_keys_report_unasked(deploy, control, obstacle):
    net = deploy(partitions=16)
    net.pair("ana", "ben")
    net.send("ana", "ben", "read")
    net.recv("ben")
    kim, file = net.add_operator("kim", "viewer"), net.root / "report.json"
    net.nodes.stop("west-0")
    net.op("revoke", "--device", "ben", "--yes")
    net.op("revocation", "report", 1, "--out", file)
    net.nodes.start("west-0")
    net.settle()
    time.sleep(2)
    net.op("authority", "rotate-key", "--root-key", net.root_key, "--retire-older")
    need("retired" in net.op("revocation", "verify", file, key=kim, must=False).errors, "the report does not differ")
    if not control and obstacle == "key-revoked":
        net.op("operator", "revoke", "kim", "--yes")
    elif not control:
        net.nodes.kill(*net.nodes.authorities[:2])
        time.sleep(4)
    assert net.op("revocation", "verify", file, key=kim, must=False).code


@bug("truth-20")
def test_bundles_that_were_read_between_many_expired_ones_end_as_delivered(net, control):
    net.pair("hq", "ana")
    hq, orders = load(net, "hq"), []
    hq.sync(seconds(10))
    for _ in range(60 if control else 100):
        orders.append(hq.send(["ana"], b"order", 24 * HOUR).id)
        position = hq.send(["ana"], b"position", seconds(10))
    accepted(hq, position)
    hq.follow()
    time.sleep(14)
    need([bundle["id"] for bundle in net.recv("ana").bundles] == orders, "the orders did not come")
    wait_for(lambda: not hq.outbox(), 20)
    accepted(hq, hq.send(["ana"], b"last", HOUR))
    net.recv("ana")
    wait_for(lambda: not hq.outbox(), 20)
    assert {hq.deliveries(order)[0].state for order in orders} == {State.DELIVERED}


@bug("truth-21")
def test_a_pending_cancellation_goes_with_the_next_connection(net, control):
    net.team("hq", "ana", zone="north")
    frozen = [] if control else ["south-0", "west-0"]
    net.nodes.freeze(*frozen)
    sent = net.send("hq", "ana", "cross the river", "--timeout", "1s", must=False).last["id"]
    net.nodes.thaw(*frozen)
    net.settle()
    need(cancel(net, sent, "0s") == "pending", "the cancellation is not pending")
    net.dev("hq", "recv")
    assert not net.recv("ana").texts


@bug("truth-2")
def test_a_standby_is_not_told_that_a_read_order_has_expired(net, control):
    net.pair("hq", "ana")
    net.dev("hq", "settings", "--failover", "on")
    net.recv("hq")
    net.copy("hq", "standby")
    until = time.time() + 20
    keyed = ("order-17", "hold the bridge", "--to", "ana", "--valid-until", utc(until))
    net.send_recorded("hq", *keyed)
    need(net.recv("ana").texts == ["hold the bridge"], "the order did not come")
    net.recv("standby")
    repeat = net.send_recorded("standby", *keyed).last["id"]
    if control:
        net.recv("ana")
    sleep_until(until)
    told = net.outcomes("standby", repeat, 8)
    net.recv("ana")
    assert "expired" not in told + net.outcomes("standby", repeat, 4)


@bug("truth-25")
def test_every_stopped_order_of_many_ends_as_not_member(net, control):
    net.team("hq", "ana")
    net.grant("hq", "ana")
    hq = load(net, "hq")
    hq.sync(seconds(20))
    sent = [hq.send_to_mission("ridge", b"order", HOUR) for _ in range(900 if control else 1500)]
    accepted(hq, sent[-1])
    hq.go_offline()
    net.op("mission", "leave", "ridge", "ana", "--yes")
    need(not net.recv("ana").texts, "an order came")
    hq.follow()
    assert wait_for(lambda: all(hq.deliveries(it.id)[0].state == State.NOT_MEMBER for it in sent), 30)


@bug("truth-26")
def test_a_bundle_whose_cancellation_is_over_the_limit_comes(net, control):
    net.pair("hq", "ana")
    hq = load(net, "hq")
    sent = hq.send_all([Outgoing(to=["ana"], payload=b"x", valid_for=HOUR)] * (10 if control else 1100))
    accepted(hq, sent[-1])
    for bundle in sent:
        hq.cancel(bundle.id, seconds(0))
    need(wait_for(lambda: all(hq.deliveries(it.id)[0].state == State.CANCELLED for it in sent), 60), "not cancelled")
    net.recv("ana")
    hq.go_offline()
    answer = hq.cancel(hq.send(["ana"], b"queued offline", HOUR).id, seconds(10))[0].answer.name
    time.sleep(2)
    assert (answer == "OVER_LIMIT") == bool(net.recv("ana").texts)


@bug("truth-2")
def test_a_standby_is_not_told_that_an_order_read_without_signing_has_expired(net, control):
    net.pair("hq", "ana")
    net.dev("hq", "settings", "--failover", "on")
    net.recv("hq")
    net.copy("hq", "standby")
    until = time.time() + 20
    keyed = ("order-17", "hold the bridge", "--to", "ana", "--valid-until", utc(until))
    net.send_recorded("hq", *keyed)
    if control:
        net.recv("ana")
    else:
        read_without_signing(net, "ana", 1)[0].close()
    net.recv("standby")
    repeat = net.send_recorded("standby", *keyed).last["id"]
    sleep_until(until)
    assert "expired" not in net.outcomes("standby", repeat, 8)


@bug("truth-6")
def test_a_report_counts_a_branch_whose_receipts_had_gone_before_the_restore(net, control):
    send_on_two_branches(net, True, 2)
    need(len(net.recv("ana").texts) == 12, "the bundles did not come")
    time.sleep(7)
    let_hours_pass(net, 3, "hq", "ana")
    net.send("hq", "ana", "has relays sift the receipts")
    time.sleep(8)
    if not control:
        net.copy("backup", "hq")
    net.recv("hq")
    for n in range(4):
        net.send("hq", "ana", f"later {n}")
    need(len(net.recv("ana").texts) == 5, "the later bundles did not come")
    assert may_have_been_read(net.revoke_and_report("ana")) >= 17


@bug("truth-40")
@pytest.mark.parametrize("how", ["replace", "regrant"])
def test_a_cancelled_bundle_does_not_reach_the_new_phone(deploy, control, how):
    net = deploy(partitions=8)
    net.team("hq", "ana", "bo")
    hq = load(net, "hq", Paths(net, bytes_per_second=50_000))
    hq.sync(seconds(10))
    # While hq is offline it gets 15 contacts, and ana a new phone or a new grant.
    net.import_devices(*(f"d{n},other" for n in range(15)))
    net.grant_all(("hq", f"d{n}") for n in range(15))
    home = "ana"
    if control:
        pass
    elif how == "replace":
        net.replace_phone("ana", home := "ana2")
    else:
        net.op("revoke", "--edge", "hq:ana", "--yes")
        net.op("grant", "add", "hq", "ana", "--for", "1d", "--regrant")
    time.sleep(3)
    sent = hq.send(["ana", "bo"], b"attack", HOUR)
    assert hq.cancel(sent.id, seconds(15), ["ana"])[0].answer.name == "YES"
    hq.sync(seconds(30))
    assert "attack" not in net.recv(home).texts


@bug("truth-39")
@heavy
def test_expiries_do_not_use_up_an_edges_cancellations(net, control):
    net.pair("hq", "ana")
    hq, ana = load(net, "hq"), load(net, "ana")
    hq.follow()
    if control:
        ana.follow()
    for _ in range(10):
        for _ in range(70):
            hq.send_all([Outgoing(to=["ana"], payload=b"position", valid_for=seconds(6))] * 10)
            time.sleep(0.1)
        ana.sync(seconds(10))
    time.sleep(8)
    ana.sync(seconds(10))
    ana.close()
    order = accepted(hq, hq.send(["ana"], b"attack", HOUR))
    assert hq.cancel(order.id, seconds(10))[0].answer.name == "YES"
    assert "attack" not in net.recv("ana").texts


@bug("truth-41")
def test_a_cancelled_order_does_not_reach_a_joiner_from_a_standby(net, control):
    net.team("hq", "ana")
    net.dev("hq", "settings", "--failover", "on")
    net.nodes.freeze(*net.nodes.relays)
    order = net.order("hq", "ridge", "attack", "--timeout", "1s", must=False).last["id"]
    net.copy("hq", "standby")
    net.nodes.thaw(*net.nodes.relays)
    time.sleep(2)
    net.settle()
    net.dev("hq", "cancel", order)
    net.add("cy")
    time.sleep(2)
    net.recv("hq" if control else "standby")
    time.sleep(1)
    assert not net.recv("ana").texts
    assert not net.recv("cy").texts


@bug("truth-100")
def test_an_order_that_is_cancelled_too_late_does_not_reach_a_joiner_from_a_backup(net, control):
    """Control: ana has not read it."""
    net.team("hq", "ana")
    order = queue_offline(net, mission="ridge")
    net.outcomes("hq", order, 8, until=["accepted"])
    if not control:
        need(net.recv("ana").texts, "it did not come")
        need("delivered" in net.outcomes("hq", order, 8, until=["delivered"]), "no receipt came")
    assert cancel(net, order, "30s") in (("cancelled", "maybe") if control else ("too_late",))
    net.add("cy")
    time.sleep(2)
    net.copy("backup", "hq")
    net.outcomes("hq", order, 6)
    assert not net.recv("cy").texts


def report_on_read_bundles_after_a_lost_relay(net, control):
    net.team("hq", "ana", zone="north")
    hq, ana = load(net, "hq"), load(net, "ana")
    hq.follow()
    ana.follow()
    accepted(hq, hq.send(["ana"], b"first", HOUR))
    accepted(hq, hq.send(["ana"], b"second", HOUR))
    got, others = [], [] if control else ["south-0", "west-0"]
    net.nodes.freeze(*others)
    hq.send(["ana"], b"read", HOUR)
    has_come = wait_for(lambda: got.extend(bundles(ana)) or len(got) == 3, 10)
    need(has_come or (len(got) == 2 and not control), "the bundles did not come")
    hq.close()
    ana.close()
    net.nodes.kill(*others, "north-0")
    net.nodes.wipe("north-0")
    net.nodes.start(*others, "north-0")
    net.settle()
    return len(got), net.revoke_and_report("ana")


@bug("truth-27")
def test_a_report_counts_what_only_a_lost_relay_had_handed_over(net, control):
    read, report = report_on_read_bundles_after_a_lost_relay(net, control)
    assert may_have_been_read(report) >= read
    assert may_have_been_read(report) >= 3 or (report["doubt_until"] and report.get("at_least"))
    assert ("at least" in net.op("revocation", "report", 1, plain=True).text) == report.get("at_least", False)


@bug("truth-43")
def test_a_cancellation_is_answered_while_a_written_off_custodian_has_no_successor(net, control):
    net.pair("hq", "ana")
    bundle = net.send("hq", "ana", "order").last["id"]
    net.nodes.kill("west-0")
    time.sleep(6)
    net.op("relay", "write-off", "west-0", "--yes")
    if control:
        net.add_relay("west-1")
        net.settle()
    assert net.dev("hq", "cancel", bundle, "--timeout", "15s", must=False).last["state"] in ("cancelled", "maybe")


def take_over(net, until):
    """Backs hq up as a standby. Returns the key, text and terms of an order."""
    net.pair("hq", "ana", zone="north")
    net.dev("hq", "settings", "--failover", "on")
    net.recv("hq")
    net.copy("hq", "standby")
    return "order-17", "attack", "--to", "ana", "--valid-until", utc(time.time() + until)


def standby_cancels(net, keyed, is_accepted=True):
    repeat = net.send_recorded("standby", *keyed, must=is_accepted).last["id"]
    return net.dev("standby", "cancel", repeat, "--timeout", "10s", must=False).last["state"]


@bug("truth-50")
def test_a_standby_does_not_hear_cancelled_of_an_order_that_a_busy_phone_has_read(net, control):
    keyed = take_over(net, 3600)
    net.send_recorded("hq", *keyed)
    need(net.recv("ana").texts == ["attack"], "the order did not come")
    hq, count = load(net, "hq"), 100 if control else 1200
    accepted(hq, hq.send_all([Outgoing(to=["ana"], payload=b"x", valid_for=HOUR)] * count)[-1])
    hq.close()
    need(len(net.recv("ana", "60s").texts) == count, "the others did not come")
    time.sleep(15)
    net.recv("standby")
    hello = net.send("standby", "ana", "standby here").last["id"]
    need(net.recv("ana").texts == ["standby here"], "the standby's bundle did not come")
    need("delivered" in net.outcomes("standby", hello, 20, until=["delivered"]), "its receipt did not come")
    assert standby_cancels(net, keyed) != "cancelled"


@bug("truth-50")
def test_a_standby_does_not_hear_cancelled_of_an_order_that_a_replaced_phone_has_read(net, control):
    keyed = take_over(net, 3600)
    net.send_recorded("hq", *keyed)
    need(net.recv("ana").texts == ["attack"], "the order did not come")
    if not control:
        net.replace_phone("ana", "ana2")
        time.sleep(4)
    net.recv("standby")
    # A repeat does not go to a phone that came after the first attempt.
    assert standby_cancels(net, keyed, is_accepted=control) != "cancelled"


ORDERS = """
device = postern.Device.load(sys.argv[1])
device.send_to_mission("ridge", b"new", timedelta(hours=1))
device.close()
"""


@bug("truth-51")
def test_a_restored_phones_new_order_reaches_who_joined_since_the_backup(net, control):
    net.team("hq", "ana")
    net.recv("hq")
    net.copy("hq", "restored")
    time.sleep(3)
    net.dev("hq", "cancel", net.order("hq", "ridge", "old").last["id"])
    net.add("cy")
    time.sleep(8)
    machine = Machines(net, "restored")
    machine.boot("another phone")
    net.app("restored", ORDERS)
    if not control:
        machine.boot("again")
    net.dev("restored", "recv", "--follow", "--timeout", "4s", must=False)
    need("new" in net.recv("ana").texts, "the order did not go")
    assert net.recv("cy").texts == ["new"]


@bug("truth-52")
def test_bundles_that_were_read_between_many_cancelled_ones_end_as_delivered(net, control):
    net.pair("hq", "ana")
    hq = load(net, "hq")
    hq.follow()
    time.sleep(2)
    sent = hq.send_all([Outgoing(to=["ana"], payload=b"x", valid_for=HOUR)] * (100 if control else 300))
    accepted(hq, sent[-1])

    def states(bundles):
        return {hq.deliveries(it.id)[0].state for it in bundles}

    for it in sent[::2]:
        hq.cancel(it.id, seconds(0))
    need(wait_for(lambda: states(sent[::2]) == {State.CANCELLED}, 40), "they were not cancelled")
    hq.go_offline()
    need(len(net.recv("ana").texts) == len(sent) // 2, "the others did not come")
    hq.follow()
    wait_for(lambda: State.ACCEPTED not in states(sent[1::2]), 20)
    assert states(sent[1::2]) == {State.DELIVERED}


@bug("truth-53")
def test_a_bundle_that_was_given_up_does_not_go_through_custodians_that_missed_it(net, control):
    net.add("hq", "ana")
    net.recv("hq")
    sent = queue_offline(net)
    others = [name for name in net.nodes.relays if name != "north-0"]
    if not control:
        net.nodes.stop(*others)
    if "no_grant" not in net.outcomes("hq", sent, 8, until=["no_grant"]):
        need(not control, "it was not given up")
        net.nodes.start(others[0])
        need("no_grant" in net.outcomes("hq", sent, 30, until=["no_grant"]), "it was not given up")
        net.nodes.stop(others[0])
    time.sleep(1)
    net.nodes.stop("north-0")
    if not control:
        net.nodes.start(*others)
    net.grant("hq", "ana")
    net.copy("backup", "hq")
    told = net.outcomes("hq", sent, 15, until=["unknown"])
    net.nodes.start("north-0")
    net.settle()
    assert "unknown" in told or "unknown" in net.outcomes("hq", sent, 15, until=["unknown"])
    assert "1 advance" not in net.recv("ana").texts


@bug("truth-53")
def test_a_cancelled_order_does_not_reach_a_joiner_through_a_custodian_that_missed_it(net, control):
    net.team("hq", "ana", zone="north")
    order = queue_offline(net, mission="ridge")
    net.nodes.snapshot("west-0")
    need((answer := cancel(net, order, "30s")) in ("cancelled", "maybe"), answer)
    net.add("cy")
    others = [name for name in net.nodes.relays if name != "west-0"]
    net.nodes.stop(*net.nodes.relays)
    if not control:
        net.nodes.put_back("west-0")
    net.nodes.start("west-0")
    net.copy("backup", "hq")
    net.outcomes("hq", order, 15)
    net.nodes.start(*others)
    net.settle()
    net.outcomes("hq", order, 4)
    assert not net.recv("cy").texts


@bug("truth-140")
@pytest.mark.parametrize("how", ["rolled-back", "wiped"])
def test_a_lost_bundle_does_not_block_its_edge_in_silence(net, control, how):
    """Control: the recipient has collected it."""
    net.pair("hq", "ana")
    net.send("hq", "ana", "good morning")
    net.recv("ana")
    relays = net.nodes.relays
    net.nodes.snapshot(*relays)
    lost = net.send("hq", "ana", "the lost one").last["id"]
    if control:
        net.recv("ana")
    if how == "wiped":
        net.nodes.wipe(*relays)
        net.nodes.give_up_data(*relays)
    else:
        net.nodes.kill(*relays)
        net.nodes.put_back(*relays)
    net.nodes.start(*relays)
    net.settle()
    need(net.send("hq", "ana", "leave now").last["state"] == "accepted", "it was not accepted")
    obstacles = [it["code"] for it in net.op("why", "hq", "ana").last["obstacles"]]
    got = net.recv("ana")
    assert (got.texts, [it["reason"] for it in got.of("skipped")]) == (["leave now"], [] if control else ["lost"])
    assert got.code == 0 and not net.op("why", "hq", "ana").last["obstacles"]
    assert control or (obstacles, net.outcomes("hq", lost)[-1]) == (["bundle_missing"], "unknown")


@bug("truth-17")
def test_a_recipient_on_the_last_release_counts_what_expired_before_it_joined(net, control):
    """Its headers have marks, and the first stands for numbers that no envelope has had."""
    program = None if control else released("0.6.0")
    net.add("hq")
    invite = net.invite("ana")
    net.grant("hq", "ana")
    for _ in range(3):
        last = net.send("hq", "ana", "brief", "--valid-for", "5s", "--timeout", "1s", must=False).last["id"]
    need(net.outcomes("hq", last, wait=30) == ["expired"], "it has not expired")
    net.dev("ana", "join", invite, program=program)
    for text in ("first", "second"):
        net.send("hq", "ana", text)
    got = net.dev("ana", "recv", program=program)
    assert (got.texts, sum(notice["count"] for notice in got.of("skipped"))) == (["first", "second"], 3)
