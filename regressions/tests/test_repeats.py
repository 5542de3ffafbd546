"""A standby repeats an order from its ticket, as in step 4 of a takeover. A control repeats it on the primary."""

import time

import pytest

from harness.command import need
from harness.library import load, seconds, send_recorded

bug = pytest.mark.bug


def make_standby(net):
    net.dev("hq", "settings", "--failover", "on")
    net.recv("hq")
    net.copy("hq", "standby")


def take_over(net, control):
    time.sleep(4)
    server = "hq" if control else "standby"
    net.recv(server)
    return server


def regrant(net):
    net.op("grant", "add", "hq", "ana", "--regrant")


def in_time(got):
    return [text for text, it in zip(got.texts, got.bundles, strict=True) if not it.get("late")]


@bug("truth-68")
@pytest.mark.parametrize("overruled_by", ["primary", "standby"])
def test_a_standbys_repeat_is_not_a_joiners_last_word(net, control, overruled_by):
    net.team("hq", "ana")
    make_standby(net)
    net.send_recorded("hq", "17", "blow the bridge", "--mission", "ridge")
    net.add("ben")
    time.sleep(2)
    if overruled_by == "primary":
        net.send_recorded("hq", "18", "do NOT blow the bridge", "--mission", "ridge")
    server = take_over(net, control)
    if overruled_by == "standby":
        net.send_recorded(server, "18", "do NOT blow the bridge", "--mission", "ridge")
    net.send_recorded(server, "17", "blow the bridge", "--mission", "ridge")
    net.send_recorded(server, "18", "do NOT blow the bridge", "--mission", "ridge")
    assert in_time(net.recv("ben"))[-1] == "do NOT blow the bridge"
    assert in_time(net.recv("ana")) == ["blow the bridge", "do NOT blow the bridge"]


@bug("truth-68")
@pytest.mark.parametrize(
    ("to", "then"),
    [("ridge", "joiner"), ("ridge", "new_phone"), ("ridge", "regrant"), ("ana", "new_phone"), ("ana", "regrant")],
)
def test_a_standbys_repeat_does_not_deliver_what_was_cancelled(net, control, to, then):
    net.team("hq", "ana")
    make_standby(net)
    terms = ("--mission" if to == "ridge" else "--to", to)
    order = net.send_recorded("hq", "17", "blow the bridge", *terms).last["id"]
    need(net.dev("hq", "cancel", order).last["state"] == "cancelled", "not cancelled")
    if then == "joiner":
        net.add("ben")
    elif then == "new_phone":
        net.replace_phone("ana", "ben", "--broken")
    else:
        net.op("revoke", "--edge", "hq:ana", "--yes")
        regrant(net)
    server = take_over(net, control)
    net.send_recorded(server, "17", "blow the bridge", *terms, must=False)
    net.send_recorded(server, "18", "hold the bridge", *terms)
    got = net.recv("ana" if then == "regrant" else "ben")
    assert got.texts == in_time(got) == ["hold the bridge"]


@bug("truth-68")
@pytest.mark.parametrize("primary_hears", [True, False])
def test_a_standbys_repeat_does_not_revive_what_was_withheld(net, control, primary_hears):
    net.pair("hq", "ana")
    make_standby(net)
    order = net.send_recorded("hq", "17", "blow the bridge", "--to", "ana").last["id"]
    net.op("revoke", "--edge", "hq:ana", "--yes")
    if primary_hears:
        net.outcomes("hq", order)
    regrant(net)
    server = take_over(net, control)
    net.send_recorded(server, "17", "blow the bridge", "--to", "ana", must=False)
    net.send_recorded(server, "18", "hold the bridge", "--to", "ana")
    assert net.recv("ana").texts == ["hold the bridge"]


@bug("truth-67")
def test_a_cancelled_order_that_a_standby_repeats_is_counted_once(net, control):
    net.pair("hq", "ana")
    make_standby(net)
    order = net.send_recorded("hq", "17", "blow the bridge", "--to", "ana").last["id"]
    net.dev("hq", "cancel", order)
    server = take_over(net, control)
    net.send(server, "ana", "this is the standby")
    net.send_recorded(server, "17", "blow the bridge", "--to", "ana", must=False)
    notices = [it for it in net.recv("ana").of("skipped") if it["reason"] == "cancelled"]
    assert sum(it["count"] for it in notices) == 1, notices


@bug("truth-71")
@pytest.mark.parametrize("joined", ["before_the_copy", "after_the_copy"])
@pytest.mark.parametrize("cancels", ["for_all", "for_him", "at_once"])
def test_a_standbys_cancellation_covers_a_member_who_is_away(net, control, joined, cancels):
    net.team("hq", "ana", *["ben"] * (joined == "before_the_copy"))
    make_standby(net)
    if joined == "after_the_copy":
        net.add("ben")
        time.sleep(2)
    net.send_recorded("hq", "17", "blow the bridge", "--mission", "ridge")
    net.send("hq", "ben", "hold on")
    net.op("mission", "leave", "ridge", "ben", "--yes")
    server = take_over(net, control)
    if cancels == "at_once":
        net.nodes.freeze(*net.nodes.relays)
    patience = "1s" if cancels == "at_once" else "30s"
    order = net.send_recorded(server, "17", "blow the bridge", "--mission", "ridge", timeout=patience, must=False).last[
        "id"
    ]
    if cancels == "at_once":
        net.dev(server, "cancel", order, "--timeout", patience, must=False)
        net.nodes.thaw(*net.nodes.relays)
        net.settle()
        net.outcomes(server, order, 8)
    else:
        answer = net.dev(server, "cancel", order, *(("--to", "ben") if cancels == "for_him" else ()), must=False)
        # The repeat itself blocks a leaver's copy, which has then ended before the cancellation.
        state = load(net, server).deliveries(order)[1].state.name
        assert (answer.code, state) in ((0, "CANCELLED"), (1, "NOT_MEMBER"))
    net.op("mission", "join", "ridge", "ben")
    time.sleep(2)
    assert net.recv("ben").texts == ["hold on"]


def repeat_a_withheld_order(net, before, after):
    """Among that many other bundles with tickets. Returns whether it came."""
    net.pair("hq", "ana")
    make_standby(net)

    def stand_by(numbers):
        hq = load(net, "hq")
        hq.sync(seconds(20))
        for number in numbers:
            send_recorded(net, hq, f"routine-{number}", ["ana"], b"stand by", hq.time() + 3_600_000)
        hq.sync(seconds(120))
        hq.close()

    stand_by(range(before))
    net.send_recorded("hq", "17", "blow the bridge", "--to", "ana")
    stand_by(range(before, before + after))
    net.op("revoke", "--edge", "hq:ana", "--yes")
    regrant(net)
    net.send_recorded(take_over(net, False), "17", "blow the bridge", "--to", "ana", must=False)
    return bool(net.recv("ana").texts)


@bug("truth-72")
def test_a_busy_servers_standby_does_not_revive_what_was_withheld(net, control):
    assert not repeat_a_withheld_order(net, 3_000 if control else 4_000, 0)


@bug("truth-102")
@pytest.mark.timeout(2400)  # Each of its 8,500 bundles waits for the disk by itself.
def test_a_busy_servers_standby_does_not_revive_what_was_withheld_long_ago(net, control):
    assert not repeat_a_withheld_order(net, 4_000, 3_000 if control else 4_500)


@bug("truth-71")
def test_a_cancellation_after_a_second_takeover_covers_a_member_who_is_away(net, control):
    """Control: the first standby cancels."""
    net.team("hq", "ana")
    make_standby(net)
    net.copy("hq", "third")
    order = net.send_recorded("hq", "17", "blow the bridge", "--mission", "ridge").last["id"]
    net.add("ben")
    net.send_recorded(take_over(net, False), "17", "blow the bridge")
    net.op("mission", "leave", "ridge", "ben", "--yes")
    server = "standby" if control else "third"
    net.recv(server)
    net.send_recorded(server, "17", "blow the bridge")
    net.dev(server, "cancel", order)
    net.op("mission", "join", "ridge", "ben")
    net.send(server, "ben", "welcome back")
    assert net.recv("ben").texts == ["welcome back"]


@bug("truth-131")
@pytest.mark.heavy
def test_a_standbys_cancellation_lists_nobody_who_was_never_sent_the_order(net, control):
    """A mission of 900 loses a member. The server can also write to 20 others, of whom half have had mail."""
    net.add("hq", "ben")
    net.import_devices(*(f"member{n},ridge" for n in range(900)))
    strangers = [f"stranger{n}" for n in range(20)]
    net.join(net.import_devices(*(f"{name},dam" for name in strangers)))
    net.grant_all(("hq", name) for name in [*strangers, "ben", *(f"member{n}" for n in range(900))])
    time.sleep(4)
    make_standby(net)
    net.send_recorded("hq", "17", "blow the bridge", "--mission", "ridge", timeout="5s", must=False)
    net.op("mission", "leave", "ridge", "ben", "--yes")
    for name in strangers[:10]:
        net.send("hq", name, "hold on")
        net.recv(name)
    server = take_over(net, control)
    order = net.send_recorded(server, "17", "blow the bridge", "--mission", "ridge", timeout="5s", must=False).last[
        "id"
    ]
    answers = [it for it in net.dev(server, "cancel", order, must=False).records if "member" not in it.get("to", "")]
    for name in strangers:
        net.send(server, name, "carry on")
        got = net.recv(name)
        missed = sum(it["count"] for it in got.of("skipped"))
        need(got.texts == ["carry on"] and not missed, f"other mail to {name} is disturbed")
    need(any(it.get("to") == "ben" for it in answers), "ben is not listed")
    assert not [it for it in answers if it.get("to") in strangers]
