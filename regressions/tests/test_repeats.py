"""A standby repeats a keyed order, as in step 4 of a takeover. A control repeats it on the primary."""

import time

import pytest

from harness.command import need, sleep_until, utc
from harness.library import load, seconds

bug, open_bug = pytest.mark.bug, pytest.mark.open_bug


def make_standby(net):
    """Returns what gives the flags for a key."""
    net.dev("hq", "settings", "--failover", "on")
    net.recv("hq")
    net.copy("hq", "standby")
    until = utc(time.time() + 3600)
    return lambda key: ("--idempotency-key", key, "--valid-until", until)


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
    key = make_standby(net)
    net.order("hq", "ridge", "blow the bridge", *key("17"))
    net.add("ben")
    time.sleep(2)
    if overruled_by == "primary":
        net.order("hq", "ridge", "do NOT blow the bridge", *key("18"))
    server = take_over(net, control)
    if overruled_by == "standby":
        net.order(server, "ridge", "do NOT blow the bridge", *key("18"))
    net.order(server, "ridge", "blow the bridge", *key("17"))
    net.order(server, "ridge", "do NOT blow the bridge", *key("18"))
    assert in_time(net.recv("ben"))[-1] == "do NOT blow the bridge"
    assert in_time(net.recv("ana")) == ["blow the bridge", "do NOT blow the bridge"]


@bug("truth-68")
@pytest.mark.parametrize(
    ("to", "then"),
    [("ridge", "joiner"), ("ridge", "new_phone"), ("ridge", "regrant"), ("ana", "new_phone"), ("ana", "regrant")],
)
def test_a_standbys_repeat_does_not_deliver_what_was_cancelled(net, control, to, then):
    net.team("hq", "ana")
    key, send = make_standby(net), net.order if to == "ridge" else net.send
    order = send("hq", to, "blow the bridge", *key("17")).last["id"]
    need(net.dev("hq", "cancel", order).last["state"] == "cancelled", "not cancelled")
    if then == "joiner":
        net.add("ben")
    elif then == "new_phone":
        net.replace_phone("ana", "ben", "--broken")
    else:
        net.op("revoke", "--edge", "hq:ana", "--yes")
        regrant(net)
    server = take_over(net, control)
    send(server, to, "blow the bridge", *key("17"), must=False)
    # A new order goes at once, though it expires with the old one.
    send(server, to, "hold the bridge", *key("18"))
    got = net.recv("ana" if then == "regrant" else "ben")
    assert got.texts == in_time(got) == ["hold the bridge"]


@bug("truth-68")
@pytest.mark.parametrize("primary_hears", [True, False])
def test_a_standbys_repeat_does_not_revive_what_was_withheld(net, control, primary_hears):
    net.pair("hq", "ana")
    key = make_standby(net)
    order = net.send("hq", "ana", "blow the bridge", *key("17")).last["id"]
    net.op("revoke", "--edge", "hq:ana", "--yes")
    if primary_hears:
        net.outcomes("hq", order)
    regrant(net)
    server = take_over(net, control)
    net.send(server, "ana", "blow the bridge", *key("17"), must=False)
    net.send(server, "ana", "hold the bridge", *key("18"))
    assert net.recv("ana").texts == ["hold the bridge"]


@bug("truth-67")
def test_a_cancelled_order_that_a_standby_repeats_is_counted_once(net, control):
    net.pair("hq", "ana")
    key = make_standby(net)
    order = net.send("hq", "ana", "blow the bridge", *key("17")).last["id"]
    net.dev("hq", "cancel", order)
    server = take_over(net, control)
    net.send(server, "ana", "this is the standby")
    net.send(server, "ana", "blow the bridge", *key("17"), must=False)
    notices = [it for it in net.recv("ana").of("skipped") if it["reason"] == "cancelled"]
    assert sum(it["count"] for it in notices) == 1, notices


@bug("truth-71")
@pytest.mark.parametrize("joined", ["before_the_copy", "after_the_copy"])
@pytest.mark.parametrize("cancels", ["for_all", "for_him", "at_once"])
def test_a_standbys_cancellation_covers_a_member_who_is_away(net, control, joined, cancels):
    net.team("hq", "ana", *["ben"] * (joined == "before_the_copy"))
    key = make_standby(net)
    if joined == "after_the_copy":
        net.add("ben")
        time.sleep(2)
    net.order("hq", "ridge", "blow the bridge", *key("17"))
    net.send("hq", "ben", "hold on")
    net.op("mission", "leave", "ridge", "ben", "--yes")
    server = take_over(net, control)
    if cancels == "at_once":
        net.nodes.freeze(*net.nodes.relays)
    patience = ("--timeout", "1s") if cancels == "at_once" else ()
    order = net.order(server, "ridge", "blow the bridge", *key("17"), *patience, must=False).last["id"]
    if cancels == "at_once":
        net.dev(server, "cancel", order, *patience, must=False)
        net.nodes.thaw(*net.nodes.relays)
        net.settle()
        net.outcomes(server, order, 8)
    else:
        net.dev(server, "cancel", order, *(("--to", "ben") if cancels == "for_him" else ()))
    net.op("mission", "join", "ridge", "ben")
    time.sleep(2)
    assert net.recv("ben").texts == ["hold on"]


def repeat_a_withheld_order(net, before, after):
    """Among that many other keyed bundles. Returns whether it came."""
    net.pair("hq", "ana")
    key = make_standby(net)

    def stand_by(numbers):
        hq = load(net, "hq")
        hq.sync(seconds(20))
        for number in numbers:
            hq.send_until(["ana"], b"stand by", hq.time() + 3_600_000, f"routine-{number}")
        hq.sync(seconds(120))
        hq.close()

    stand_by(range(before))
    net.send("hq", "ana", "blow the bridge", *key("17"))
    stand_by(range(before, before + after))
    net.op("revoke", "--edge", "hq:ana", "--yes")
    regrant(net)
    net.send(take_over(net, False), "ana", "blow the bridge", *key("17"), must=False)
    return bool(net.recv("ana").texts)


@bug("truth-72")
def test_a_busy_servers_standby_does_not_revive_what_was_withheld(net, control):
    assert not repeat_a_withheld_order(net, 3_000 if control else 4_000, 0)


@open_bug("truth-102")
def test_a_busy_servers_standby_does_not_revive_what_was_withheld_long_ago(net, control):
    assert not repeat_a_withheld_order(net, 4_000, 3_000 if control else 4_500)


@bug("truth-130")
@pytest.mark.heavy
@pytest.mark.parametrize("later", [0, 4_100])
def test_expired_attempts_leave_room(net, control, later):
    """4,100 keyed bundles have expired over a minute before the order, and more may follow it. Control: 100 have."""
    net.team("hq", "ana")
    key = make_standby(net)

    def stand_by(prefix, count, until):
        hq = load(net, "hq")
        hq.sync(seconds(10))
        for number in range(count):
            hq.send_until(["ana"], b"stand by", until * 1000, f"{prefix}-{number}")
        need(hq.sync(seconds(30)).is_done(), "not sent")
        hq.close()

    until = int(time.time()) + 40
    stand_by("brief", 100 if control else 4_100, until)
    sleep_until(until + 70)
    order = net.order("hq", "ridge", "blow the bridge", *key("17")).last["id"]
    need(net.dev("hq", "cancel", order).last["state"] == "cancelled", "not cancelled")
    stand_by("lasting", later, until + 3600)
    net.add("ben")
    net.order(take_over(net, False), "ridge", "blow the bridge", *key("17"), must=False)
    assert net.recv("ben").texts == []


@open_bug("truth-131")
@pytest.mark.heavy
def test_a_standbys_cancellation_lists_nobody_who_was_never_sent_the_order(net, control):
    """A mission of 900 loses a member. The server can also write to 20 others, of whom half have had mail."""
    net.add("hq", "ben")
    net.import_devices(*(f"member{n},ridge" for n in range(900)))
    strangers = [f"stranger{n}" for n in range(20)]
    net.join(net.import_devices(*(f"{name},dam" for name in strangers)))
    net.grant_all(("hq", name) for name in [*strangers, "ben", *(f"member{n}" for n in range(900))])
    time.sleep(4)
    key = make_standby(net)
    net.order("hq", "ridge", "blow the bridge", *key("17"), "--timeout", "5s", must=False)
    net.op("mission", "leave", "ridge", "ben", "--yes")
    for name in strangers[:10]:
        net.send("hq", name, "hold on")
        net.recv(name)
    server = take_over(net, control)
    order = net.order(server, "ridge", "blow the bridge", *key("17"), "--timeout", "5s", must=False).last["id"]
    answers = [it for it in net.dev(server, "cancel", order, must=False).records if "member" not in it.get("to", "")]
    for name in strangers:
        net.send(server, name, "carry on")
        got = net.recv(name)
        missed = sum(it["count"] for it in got.of("skipped"))
        need(got.texts == ["carry on"] and not missed, f"other mail to {name} is disturbed")
    need(any(it.get("to") == "ben" for it in answers), "ben is not listed")
    assert not [it for it in answers if it.get("to") in strangers]
