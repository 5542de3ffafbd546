"""The checker passes a sound history, finds each planted violation, and agrees with a real run."""

import pytest

from checker.history import SECOND, read_events
from checker.verdict import Verdict
from soak import fleet, storms

TIMES = ("at", "asked_at", "expires_at", "before")


def event(ev, at, **fields):
    """Takes times in seconds. Unless it says otherwise, it is about a bundle from a to b."""
    fields = {"at": at, "from": "a", "device": "b", **fields}
    return {"ev": ev, **{key: int(value * SECOND) if key in TIMES else value for key, value in fields.items()}}


def sent(n, at, expires_at=1000):
    return [
        event("sent", at, id=str(n), n=n, to=["b"], expires_at=expires_at, digest=f"d{n}"),
        event("accepted", at + 0.1, id=str(n), to=["b"]),
    ]


def handed(n, at):
    return event("handed", at, id=str(n), relay="relay:north:0", asked_at=at)


def delivered(n, at):
    return event("delivered", at, id=str(n), digest=f"d{n}")


def fault(at, action, target):
    return event("fault", at, action=action, target=target)


def request(verb, at, **subjects):
    return [event(f"{verb}_asked", at, **subjects), event(f"{verb}_committed", at + 1, **subjects)]


def granted(at, expires_at=1000):
    return event("granted", at, asked_at=at - 0.1, edges=[["a", "b"]], expires_at=expires_at)


def sound():
    return {
        "grant": [granted(1)],
        "sends": [*sent(1, 2), *sent(2, 3, expires_at=8), *sent(3, 4)],
        "handovers": [handed(1, 20), handed(3, 21)],
        "first": [delivered(1, 20.1)],
        "notice": [event("skipped", 20.5, count=1, reason="expired", ids=["2"])],
        "third": [delivered(3, 21.1)],
        "verdict": [event("online", 19), event("caught_up", 22)],
        "end": [event("settled", 100, timed_out=False), event("searched", 101, bytes=9, found=[])],
    }


def revived(saved):
    given_up = event("told", 32, id="4", to="b", state="no_grant")
    restore = [fault(saved, "snapshot", "device:a"), fault(35, "rollback", "device:a")]
    queued, accepted = sent(4, 30)[0], sent(4, 39)[1]
    return {"more": [queued, given_up, *restore, accepted, handed(4, 40), delivered(4, 40.1)]}


def short_count(gaps):
    """The sender forgets 4. What it sends next expires, and the notice counts none of that."""
    restore = [fault(29, "snapshot", "device:a"), *sent(4, 30), delivered(4, 31), fault(35, "rollback", "device:a")]
    expired = [each for n in range(5, 5 + gaps) for each in sent(n, 31 + n, expires_at=45)]
    notice = event("skipped", 50, count=0, reason="expired", at_least=True, ids=[])
    return {"more": [*restore, *expired, *sent(9, 40), notice, delivered(9, 51)]}


def broken(**changes):
    return set(Verdict([each for part in (sound() | changes).values() for each in part], relays_per_zone=1).broken)


EDGE = {"edges": [["a", "b"]]}
COLLECTED = [delivered(1, 6), handed(2, 7)]
FOLLOWED = [event("outcomes", 0, receipts=True), event("caught_up", 30, asked_at=29)]
REGRANTED = [event("revoke_asked", 30, **EDGE), event("revoke_committed", 30.1, **EDGE), granted(30.5)]
DOUBTED = [sent(4, 50)[0], event("refused", 51, id="4", to=["b"], reason="in_doubt")]
SENDER = {"device": "a", "asked_at": 44}


def carried(queued_at):
    return {"more": [sent(4, queued_at)[0], *REGRANTED, sent(4, 32)[1], handed(4, 33), delivered(4, 33.1)]}


def reported(named, vouched=True, **counts):
    """The device collects 1 and 3 and leaves. Long after that 4 comes, and the device is revoked."""
    account = {"vouched": vouched, "in_doubt": False, "all_named": True, "bundles": [[each, "a"] for each in named]}
    report = event("reported", 210, number=1, edges=[{"from": "a", "expired": 1, **counts}], **account)
    return {
        "more": [event("offline", 23), *sent(4, 150), *request("revoke", 200, devices=["b"], number=1), report],
        "end": [event("settled", 300, timed_out=False)],
    }


def branched(*order):
    """The sender sends 4, is restored, and sends 5."""
    deliveries = [delivered(n, at) for at, n in enumerate(order, start=50)]
    return {"more": [*sent(4, 30), fault(35, "rollback", "device:a"), *sent(5, 40), *deliveries]}


def ordered(*more, leaver="b"):
    """4 is an order, and then one end leaves its mission."""
    leaving = request("leave", 35, device=leaver, mission="ridge") if leaver else []
    return {"more": [*sent(4, 30), event("ordered", 30, id="4", mission="ridge"), *leaving, *more]}


CAME = [handed(4, 50), delivered(4, 50.1)]
STOPPED = event("skipped", 40, count=1, reason="not_member", ids=["4"])
RETURNED = request("return", 45, mission="ridge")
WITHHELD = event("told", 60, id="1", to="b", state="withheld")
REFUSED = event("refused", 60, id="1", to=["b"], reason="withheld")
EDGE_REVOKED = request("revoke", 50, **EDGE)
UNREAD_WITHHELD = [*sent(4, 30), *EDGE_REVOKED, WITHHELD | {"id": "4"}]
BACKUP_RESTORED = [fault(30, "snapshot", "device:a"), fault(40, "rollback", "device:a")]
TOLD_OF_LEAVING = event("told", 60, id="4", to="b", state="not_member")


def test_an_order_is_stopped_by_a_leaving_or_comes_after_a_return():
    assert not broken(**ordered(STOPPED, TOLD_OF_LEAVING, *sent(5, 41), handed(5, 42), delivered(5, 42.1)))
    assert not broken(**ordered(*RETURNED, *CAME))


def test_only_a_leaving_stops_an_order_and_then_for_good():
    assert broken(**ordered(STOPPED, leaver=None)) == {"P1", "missions"}
    assert broken(**ordered(STOPPED, *RETURNED, *CAME)) == {"P5", "missions"}


def test_a_leaving_excuses_no_notice_of_a_cancellation():
    assert "P1" in broken(**ordered(STOPPED | {"reason": "cancelled"}))


def test_a_report_in_doubt_may_leave_out_an_unaccepted_bundle_only_if_its_relay_has_failed():
    def is_false(*faults):
        parts = reported("13", acknowledged=2, never_handed=1)
        parts["more"][-1]["in_doubt"] = True
        parts["more"] += [sent(5, 21.5)[0], handed(5, 22), *faults]
        return "report" in broken(**parts)

    assert not is_false(fault(22.5, "wipe", "relay:north:0"))
    assert is_false()
    assert is_false(fault(22.5, "wipe", "relay:south:0"))


def test_a_file_is_owed_and_gated_but_has_no_place_in_an_order_or_a_verdict():
    queued, accepted = sent(0, 1.5)
    file = [queued | {"lane": "bulk"}, accepted, handed(0, 20)]
    rest = [handed(0, 60), delivered(0, 60.1) | {"lane": "bulk"}]
    assert not broken(more=file + rest)
    assert broken(more=file) == {"P1"}
    assert broken(more=file + EDGE_REVOKED + rest) == {"P2"}
    assert broken(more=[*file, *rest, event("told", 61, id=queued["id"], to="b", state="expired")]) == {"told of files"}
    restore = fault(55, "rollback", "device:b")
    ended = event("skipped", 56, device="b", count=1, ids=[queued["id"]], reason="restored", lane="bulk")
    assert not broken(more=[*file, restore, ended])
    for more in ([restore], [ended], [restore, ended | {"reason": "damaged"}, *rest]):
        assert broken(more=file + more) == {"P1"}


def test_a_bundle_is_shown_as_urgent_only_if_it_was_sent_so():
    queued, accepted = sent(9, 55)
    rest = [accepted, handed(9, 60), delivered(9, 60.1) | {"urgent": True}]
    assert not broken(more=[queued | {"lane": "urgent"}, *rest])
    assert broken(more=[queued, *rest]) == {"P1"}


def test_a_bundle_that_was_dated_later_is_held_to_the_expiry_that_was_asked_for():
    def dated(expires_at, last):
        return broken(more=[*sent(4, 30, expires_at=60), event("dated", 30.05, id="4", expires_at=expires_at), last])

    assert not dated(53, event("skipped", 56.1, count=1, reason="unknown", ids=["4"]))
    assert dated(53, event("skipped", 55.9, count=1, reason="unknown", ids=["4"])) == {"P5"}
    assert dated(70, handed(4, 60.1)) == {"P3"}


def test_a_bundle_may_reach_the_application_late_only_by_as_long_as_its_device_was_slow():
    def slow(since, *handovers):
        late = delivered(4, 60) | {"slow_since": int(since * SECOND)}
        return broken(more=[*sent(4, 30, expires_at=40), *handovers, late])

    assert not slow(41.9, handed(4, 35))
    assert slow(42.1, handed(4, 35)) == slow(40.1, handed(4, 40.1)) == slow(35) == {"P3"}


def alert(*more, comes):
    """From c, who has no grant."""
    queued, accepted = sent(4, 30)
    came = [handed(4, 40), delivered(4, 40.1)] if comes else []
    own = [queued | {"lane": "alert", "audience": "all"}, accepted, *came]
    return {"more": [*(each | {"from": "c"} for each in own), *more]}


PLANTED = {
    "alert that never came": ("P1", alert(comes=False)),
    "alert to a revoked member": ("P2", alert(*request("revoke", 35, devices=["b"]), comes=True)),
    "order to a leaver": ("missions", ordered(*CAME)),
    "order from a leaver": ("missions", ordered(*CAME, leaver="a")),
    "order that came called stopped": ("missions", ordered(*RETURNED, *CAME, TOLD_OF_LEAVING)),
    "order dropped with no notice": ("P1", ordered()),
    "lost": ("P1", {"more": sent(4, 30)}),
    "garbled": ("P1", {"third": [delivered(3, 21.1) | {"digest": "other"}]}),
    "accepted in one zone": ("P1", {"more": [fault(1, "kill", "zone:south"), fault(1, "cut", "relay:west:0")]}),
    "revoked device": ("P2", {"more": request("revoke", 19.5, devices=["b"])}),
    "revoked sender": ("P2", {"more": request("revoke", 19.5, devices=["a"])}),
    "revoked edge": ("P2", {"more": request("revoke", 19.5, **EDGE)}),
    "revived by a new grant": ("P2", {"more": [*request("revoke", 10, **EDGE), granted(12)]}),
    "carried across a quick regrant": ("P2", carried(queued_at=29.99)),
    "in doubt with no cause": ("progress", {"more": DOUBTED}),
    "in doubt of what it knew": ("progress", {"more": [*REGRANTED, event("caught_up", 45, **SENDER), *DOUBTED]}),
    "suspended": ("P2", {"more": request("suspend", 10, devices=["b"])}),
    "released too much": (
        "P2",
        {"more": [*request("revoke", 10, devices=["a"]), event("release_asked", 12, devices=["a"], before=3.5)]},
    ),
    "expired": ("P3", {"more": [handed(2, 8.01)]}),
    "expired, with no handover": ("P3", {"notice": [delivered(2, 20.5)]}),
    "delivered long after it came": ("P3", {"first": [*COLLECTED, delivered(2, 20.5)], "notice": []}),
    "read before any grant": ("P3", {"more": [handed(1, 0.5) | {"read_at": SECOND // 2}]}),
    "lapsed grant": ("P3", {"grant": [granted(1, expires_at=20.5)]}),
    "cut off": ("P4", {"more": [fault(10.5, "cut_authority", "relay:north:0")]}),
    "cut off, and no longer throttled": (
        "P4",
        {"more": [fault(10.5, "cut_authority", "relay:north:0"), fault(11, "unthrottle", "all")]},
    ),
    "no quorum": ("P4", {"more": [fault(5, "pause", "authority:south"), fault(9, "kill", "zone:west")]}),
    "booted closed": (
        "P4",
        {"more": [fault(15, "pause", "authority:all"), *(fault(16, do, "relay:north:0") for do in ("kill", "start"))]},
    ),
    "twice": ("P5", {"more": [delivered(3, 23)]}),
    "swapped": ("P5", {"first": [delivered(1, 21.5)]}),
    "branches swapped": ("P5", branched(5, 4)),
    "two notices": ("P5", {"more": [event("skipped", 20.6, count=1, reason="expired")]}),
    "no notice": ("P5", {"notice": []}),
    "skipped as lost": ("P5", {"notice": [event("skipped", 20.5, count=1, reason="lost")]}),
    "called expired early": ("P5", {"more": [event("skipped", 4.5, count=1, reason="expired", ids=["2"])]}),
    "plaintext": ("P6", {"more": [event("searched", 50, bytes=9, found=["log"])]}),
    "early verdict": ("P7", {"more": [event("caught_up", 20.7)]}),
    "held long after a renewal": ("P7", {"grant": [granted(1, 6), granted(7), event("caught_up", 18, asked_at=17.5)]}),
    "false receipt": ("told", {"more": [event("told", 30, id="2", to="b", state="delivered")]}),
    "withheld for no cause": ("told", {"more": [WITHHELD]}),
    "withheld, and read": ("told", {"more": [*EDGE_REVOKED, WITHHELD]}),
    "withheld, and handed over": ("told", {"more": [handed(4, 31), *UNREAD_WITHHELD]}),
    "withheld from a revoked sender": ("told", {"more": [*request("revoke", 50, devices=["a"]), WITHHELD]}),
    "withheld from a restored one": ("told", {"more": [fault(40, "rollback", "device:a"), *EDGE_REVOKED, WITHHELD]}),
    "given up, and in no backup": ("told", revived(saved=29)),
    "given up, and brought back by a restore": ("told", revived(saved=31)),
    "a least count that is short by more": ("P5", short_count(gaps=2)),
    "given up before the backup": ("told", revived(saved=33)),
    "in doubt at a backup, and read": (
        "told",
        {"more": [*BACKUP_RESTORED, *EDGE_REVOKED, WITHHELD | {"state": "in_doubt"}]},
    ),
    "withheld in a refusal alone": ("told", {"more": [*EDGE_REVOKED, REFUSED]}),
    "superseded, and read": ("told", {"more": [event("told", 23, id="1", to="b", state="superseded")]}),
    "not told of the expiry": ("told", {"more": FOLLOWED}),
    "understated report": ("report", reported("1", acknowledged=1, never_handed=2)),
    "expired counted as collected": ("report", reported("13", acknowledged=3, expired=0, never_handed=1)),
    "a read bundle is not named": ("report", reported("1", acknowledged=2, never_handed=1)),
    "nobody vouches": ("report", reported("13", vouched=False, acknowledged=2, never_handed=1)),
    "doubt long after it left": ("report", reported("134", acknowledged=2, unknown=1)),
    "never answered": ("progress", {"more": sent(4, 30)[:1]}),
    "unsettled": ("progress", {"end": [event("settled", 100, timed_out=True)]}),
}

ALLOWED = {
    "nothing odd": {},
    "an alert": alert(comes=True),
    "an alert that a revocation has stopped": alert(*request("revoke", 35, devices=["b"]), comes=False),
    "handed while the revocation is pending": {"more": request("revoke", 20.5, devices=["b"])},
    "resumed": {"more": [*request("suspend", 10, **EDGE), *request("resume", 15, **EDGE)]},
    "healed in time": {"more": [fault(5, "cut", "relay:north:0"), fault(19, "heal", "relay:north:0")]},
    "cut, with a way through a peer": {"more": [fault(5, "cut_direct", "relay:north:0")]},
    "throttled": {"more": [fault(5, "throttle", "all") | {"cpu": 0.1}]},
    "again after a restore": {"more": [fault(25, "rollback", "device:b"), delivered(3, 26)]},
    "branches by time": branched(4, 5),
    "asked before it was accepted": {"more": [event("caught_up", 10, asked_at=1.5)]},
    "held just after a renewal": {"grant": [granted(1, 6), granted(7), event("caught_up", 10, asked_at=9)]},
    "waited for a slow application": {"first": [*COLLECTED, delivered(2, 8.3)], "notice": []},
    "waited for a killed one": {
        "first": [*COLLECTED, fault(20, "start", "device:b"), delivered(2, 20.5)],
        "notice": [],
    },
    "a least count that is short by one number used twice": short_count(gaps=1),
    "withheld, and never handed over": {"more": UNREAD_WITHHELD},
    "told of the expiry": {"more": [*FOLLOWED, event("told", 23, id="2", to="b", state="expired")]},
    "queued after the revocation": carried(queued_at=30.1),
    "in doubt": {"more": [*REGRANTED, *DOUBTED]},
    "read after a grant that it may have preceded": {"more": [handed(1, 0.5) | {"read_at": 3 * SECOND}]},
    "a true report": reported("13", acknowledged=2, never_handed=1),
    "purged": {"more": [*sent(4, 30), *request("revoke", 40, **EDGE)]},
}


@pytest.mark.parametrize("name", PLANTED)
def test_a_planted_violation_is_found(name):
    promise, changes = PLANTED[name]
    assert broken(**changes) == {promise}


@pytest.mark.parametrize("name", ALLOWED)
def test_what_the_promises_allow_passes(name):
    assert broken(**ALLOWED[name]) == set()


def test_an_empty_history_fails():
    assert Verdict([], relays_per_zone=1).broken


def test_a_fleet_run_keeps_every_promise_and_fails_once_deliveries_are_taken_out(tmp_path):
    verdict = fleet.play(tmp_path, seed=1, storms=[storms.old_disks_with_no_authority], relays_per_zone=1)
    assert not verdict.broken, str(verdict)
    assert all(verdict.judged[f"P{number}"] for number in (1, 2, 3, 5, 6, 7)), str(verdict)

    events = sorted(read_events(tmp_path / "run/history"), key=lambda each: each["at"])
    lasting = {
        each["id"] for each in events if each["ev"] == "sent" and each["expires_at"] > events[-1]["at"] + 60 * SECOND
    }
    lost = set(sorted(lasting)[:20])
    assert "P1" in Verdict([each for each in events if each["ev"] != "delivered" or each["id"] not in lost], 1).broken
