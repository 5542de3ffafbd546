"""For each check, ways to falsify a real record so that it must fail."""

from bisect import bisect_left
from collections.abc import Callable

from . import checks
from .checks import SECOND, Check, Facts, is_file
from .common import Line

Plant = Callable[[Facts], list[Line]]


def alter(ev: str, where: Callable[[Line], object] = bool, **fields: object) -> Plant:
    def plant(facts: Facts) -> list[Line]:
        chosen = next(filter(where, facts.of[ev]))
        return [line | fields if line is chosen else line for line in facts.lines]

    return plant


def lasting(facts: Facts, where: Callable[[Line], object] = bool) -> Line:
    """A delivery that was owed to the end. `where` sees it with the fields of its `sent` line."""
    return next(
        line
        for copy, line in facts.got.items()
        if facts.is_owed(sent := facts.sent[line["id"]], line["device"], facts.lines[-1]["at"])
        and where(line | sent | {"accepted": facts.accepted.get(copy)})
    )


def lose(where: Callable[[Line], object]) -> Plant:
    def plant(facts: Facts) -> list[Line]:
        lost = lasting(facts, where)
        return [line for line in facts.lines if any(line.get(key) != lost[key] for key in ("ev", "id", "device"))]

    return plant


def add(make: Callable[[Facts], Line]) -> Plant:
    return lambda facts: [*facts.lines, make(facts)]


def say(ev: str, state: str) -> Plant:
    return add(lambda facts: (line := lasting(facts)) | {"ev": ev, "to": line["device"], "state": state})


def leak_on_the_wire(facts: Facts) -> Line:
    commit = next(it for it in facts.of["revoke_committed"] if "edges" in it)
    return {"ev": "handed", "at": commit["at"] + 20_000, "from": commit["edges"][0][0], "device": commit["edges"][0][1]}


def leak_to_a_thief(facts: Facts) -> Line:
    commit = facts.of["revoke_committed"][0]
    return {"ev": "handed", "at": commit["at"] + 20_000, "from": "post", "device": commit["devices"][0]}


def last_nights_orders(verb: str, lane: str | None = None) -> Plant:
    """A phone on `wss` that slept until it was cut off prints something that had waited for it."""

    def make(facts: Facts) -> Line:
        return next(
            sent | {"ev": "delivered", "device": name, "at": session["at"]}
            for commit in facts.of[f"{verb}_committed"]
            for name in commit.get("devices", [])
            for session in facts.by_device["session", name][:1]
            if session["since"] > commit["at"] and session["wss"]
            for sent in facts.of["sent"]
            if name in sent["to"] and sent["at"] < commit["at"] and sent["lane"] == lane
        )

    return add(make)


def after_expiry(facts: Facts) -> Line:
    sent = next(filter(is_file, facts.of["sent"]))
    return sent | {"ev": "handed", "device": sent["to"][0], "at": sent["expires_at"] + 20_000}


def while_stale(facts: Facts) -> Line:
    stale = next(it for it in facts.of["stale"] if it["relays"] and it["at"] - it["since"] > 11 * SECOND)
    return lasting(facts) | {"ev": "handed", "relay": stale["relays"][-1], "at": stale["since"] + 10 * SECOND + 20_000}


def accepted_bundle(line: Line) -> bool:
    return bool(line["accepted"]) and not is_file(line) and line["from"] == "post" and line["n"] < 50


def hold_back(facts: Facts) -> list[Line]:
    held = lasting(facts, lambda line: accepted_bundle(line) and line["device"].startswith("phone"))
    return alter("delivered", lambda line: line is held, at=facts.lines[-1]["at"] + 1)(facts)


def feign_receipt(facts: Facts) -> list[Line]:
    def is_telling(line: Line) -> bool:
        return line["state"] == "expired" and ("revoke_asked", line["to"]) not in facts.moments

    return alter("told", is_telling, state="delivered")(facts)


def deny_reading(facts: Facts) -> list[Line]:
    return alter("report", lambda it: facts.by_device["delivered", it["name"]], **NOTHING_READ)(facts)


def pass_a_bar(cause: str) -> Plant:
    """The first call of a barred phone brings something that had waited since its last one."""

    def plant(facts: Facts) -> list[Line]:
        for bar in (it for it in facts.of["barred"] if it["cause"] == cause):
            calls = facts.by_device["session", name := bar["device"]]
            index = bisect_left(calls, bar["since"], key=lambda it: it["at"])
            for sent in facts.of["sent"]:
                if name in sent["to"] and (calls[index - 1]["at"] if index else 0) < sent["at"] < bar["since"]:
                    return [*facts.lines, sent | {"ev": "delivered", "device": name, "at": calls[index]["at"]}]
        return facts.lines

    return plant


def drop(where: Callable[[Line], object]) -> Plant:
    return lambda facts: [line for line in facts.lines if not where(line)]


def deliver(ev: str) -> Plant:
    return add(lambda facts: facts.sent[facts.of[ev][0]["id"]] | {"ev": "delivered", "device": "post"})


def starve_the_archive(facts: Facts) -> list[Line]:
    gateways = {it["device"] for it in facts.of["consumed"]}
    lost = lasting(facts, lambda line: line["device"] in gateways and line["from"].startswith("phone"))["id"]
    return drop(lambda line: line.get("consumer") == "archive" and line["id"] == lost)(facts)


def lose_at_the_hub(facts: Facts) -> list[Line]:
    lost = next(
        it for it in facts.by_device["delivered", "spare"] if facts.sent[it["id"]]["expires_at"] > facts.lines[-1]["at"]
    )
    return drop(lambda line: line["ev"] == "delivered" and line["id"] == lost["id"])(facts)


NOTHING_READ: Line = {"vouched": True, "at_least": False, "bundles": [], "unnamed": 0}
FIELD: dict[Check, list[Plant]] = {
    checks.p1_custody: [lose(accepted_bundle)],
    checks.p2_revocation: [add(leak_on_the_wire), last_nights_orders("revoke"), last_nights_orders("revoke", "bulk")],
    checks.p2_suspension: [last_nights_orders("suspend")],
    checks.p2_leaving: [last_nights_orders("leave")],
    checks.p3_expiry: [add(after_expiry)],
    checks.p4_freshness: [add(while_stale)],
    checks.p5_order: [hold_back],
    checks.p5_once: [add(lambda facts: dict(lasting(facts, lambda line: line["from"] == "desk")))],
    checks.p5_no_gaps: [drop(lambda line: line["ev"] == "skipped"), lose(accepted_bundle)],
    checks.p6_secrecy: [lambda facts: [it | {"ev": "searched"} for it in facts.of["searched_plant"]]],
    checks.p7_caught_up: [hold_back],
    checks.content: [alter("delivered", is_file, digest="0"), alter("delivered", device="a stranger")],
    checks.urgent_marks: [alter("delivered", lambda line: line.get("urgent"), urgent=False)],
    checks.files_come: [lose(is_file)],
    checks.files_end_for_a_cause: [add(lambda facts: lasting(facts, is_file) | {"ev": "skipped", "reason": "damaged"})],
    checks.orders_reach_all: [lose(lambda line: line.get("mission")), lose(lambda line: line.get("audience"))],
    checks.queued_mail_goes: [lose(lambda line: not line["accepted"] and not is_file(line))],
    checks.standby_loses_nothing: [lose(lambda line: line["device"] == "desk")],
    checks.takeover_is_no_clone: [alter("repaired", problems=["device_cloned"])],
    checks.repeats_are_one: [alter("repeated", lambda line: line["by"] == "ticket", id="0")],
    checks.cancelled_never_comes: [say("cancel_answered", "cancelled")],
    checks.outcomes_are_true: [
        say("told", "expired"),
        feign_receipt,
    ],
    checks.revoked_is_true: [say("heard_revoked", "")],
    checks.reports_are_true: [deny_reading],
    checks.commits_last: [alter("revoke_committed", number=10**9)],
    checks.tokens_are_checked: [alter("guarded", status=200)],
    checks.each_consumer_gets_all: [starve_the_archive],
    checks.receipts_wait_for_all_consumers: [starve_the_archive],
    checks.faults_cost_only_time: [alter("repaired", ok=False)],
}
COMMON = [
    checks.p1_custody,
    checks.p3_expiry,
    checks.p5_order,
    checks.p6_secrecy,
    checks.p7_caught_up,
    checks.content,
    checks.files_come,
    checks.files_end_for_a_cause,
    checks.queued_mail_goes,
    checks.cancelled_never_comes,
    checks.outcomes_are_true,
    checks.revoked_is_true,
    checks.each_consumer_gets_all,
    checks.receipts_wait_for_all_consumers,
    checks.faults_cost_only_time,
]
OFFICE: dict[Check, list[Plant]] = {check: FIELD[check] for check in COMMON} | {
    checks.p2_revocation: [add(leak_to_a_thief)],
    checks.p2_leaving: [last_nights_orders("leave")],
    checks.p5_once: [add(lambda facts: dict(lasting(facts, lambda line: line["from"] == "post")))],
    checks.p5_no_gaps: [drop(lambda line: line["ev"] == "skipped")],
    checks.orders_reach_all: [lose(lambda line: line.get("mission"))],
    checks.repeats_are_one: [alter("repeated", id="0")],
    checks.kept_requests_hold: [pass_a_bar("outage")],
    checks.kept_requests_spare_others: [alter("bystander", code=3)],
    checks.a_hubs_leaving_is_whole: [pass_a_bar("hub")],
    checks.a_hubs_edges_return: [lose_at_the_hub],
    checks.a_hubs_new_phone_has_every_edge: [alter("successor", got=["spare"])],
    checks.joiners_reach_the_lead: [lose(lambda line: line["from"].startswith("joiner"))],
    checks.leavers_are_revoked: [alter("leaver_ends", code=0)],
    checks.the_desk_shows_each_report_once: [alter("shown", digests=[])],
    checks.replaced_values_stay_behind: [deliver("replaced"), say("told", "superseded")],
    checks.the_last_value_comes: [drop(lambda line: line["ev"] in ("told", "delivered"))],
    checks.resent_bundles_come_once: [deliver("lapsed")],
}
