"""One check for each promise. Each yields, for every case that it judges, whether it holds and the evidence."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import zip_longest
from math import inf

from .common import Line

Cases = Iterator[tuple[bool, object]]
SECOND = 1_000_000
EARLY_EXPIRY = 4 * SECOND
# The fleet's dates of arrival are at most so late, unless it was starved. Such a run may fail, and is not excused.
LATE_DATE = 10_000
NEVER_HAD = (
    "expired",
    "withheld",
    "not_member",
    "cancelled",
    "no_grant",
    "superseded",
    "in_doubt",
    "recipient_replaced",
)


def is_file(line: Line) -> bool:
    return line.get("lane") == "bulk"


class Facts:
    """A copy is a bundle or a file for one recipient: (id, name)."""

    def __init__(self, lines: list[Line]) -> None:
        self.lines = sorted(lines, key=lambda line: line["at"])
        self.of: dict[str, list[Line]] = defaultdict(list)
        self.by_device: dict[tuple[str, str], list[Line]] = defaultdict(list)
        self.moments: dict[tuple[str, ...], int] = {}
        for line in self.lines:
            self.of[line["ev"]].append(line)
            self.by_device[line["ev"], line.get("device", "")].append(line)
            if line["ev"].endswith(("_asked", "_committed")):
                for subject in [[name] for name in line.get("devices", [])] + line.get("edges", []):
                    self.moments.setdefault((line["ev"], *subject), line["at"])
        self.sent = {it["id"]: it for it in self.of["sent"]}
        self.got = {(it["id"], it["device"]): it for it in reversed(self.of["delivered"])}
        self.accepted = {(it["id"], to): it["at"] for it in reversed(self.of["accepted"]) for to in it["to"]}
        self.cancels = {(it["id"], it["to"]) for it in self.of["cancel_asked"]}
        self.thieves = {name for it in self.of["hostile"] for name in it["devices"]}
        self.with_standby = {it["device"] for it in self.of["killed"] if it.get("takeover")}
        values = [it for it in self.of["sent"] if it.get("latest") and not is_file(it)]
        newest = {(it["from"], it["latest"]): it["id"] for it in values}
        self.outdated = {it["id"] for it in values} - set(newest.values())

    def when(self, ev: str, sender: str, to: str) -> float:
        return min(self.moments.get((ev, to), inf), self.moments.get((ev, sender, to), inf))

    def is_owed(self, sent: Line, to: str, at: float) -> bool:
        ended = min(self.when("revoke_asked", sent["from"], to), self.when("leave_asked", sent["from"], to))
        bundle = sent["id"].removesuffix("/file")
        is_cancelled = (bundle, to) in self.cancels or (bundle in self.outdated and (bundle, to) not in self.got)
        return at < min(ended, sent["expires_at"] - EARLY_EXPIRY) and not is_cancelled and to not in self.thieves

    def arrivals(self) -> Iterator[tuple[Line, int]]:
        """What reached a device, with the earliest time at which it can have come. Its `at` is the latest."""
        for line in self.of["handed"]:
            yield line, line["at"] - LATE_DATE
        for line in self.got.values():
            # A command may print what an earlier one has collected.
            if (sessions := self.by_device.get(("session", line["device"]))) and (sent := self.sent.get(line["id"])):
                index = bisect_left(sessions, sent["at"], key=lambda it: it["at"])
                yield line, max([sent["at"], *(it["since"] for it in sessions[index : index + 1])])

    def none_pass(self, cause: str) -> Cases:
        """Each call that a barred phone made is a case too, since most bring nothing."""
        bars = [it for it in self.of["barred"] if it["cause"] == cause]
        for bar in bars:
            yield from (
                (True, it) for it in self.by_device["session", bar["device"]] if bar["since"] < it["since"] < bar["at"]
            )
        for line, at in self.arrivals():
            for bar in bars:
                if bar["device"] in (line["from"], line["device"]):
                    yield at <= bar["since"] or line["at"] > bar["at"], (bar, line)

    def all_come(self, chosen: Callable[[Line, str], object]) -> Cases:
        for sent in self.sent.values():
            for to in sent["to"]:
                if chosen(sent, to) and self.is_owed(sent, to, self.lines[-1]["at"]):
                    yield (sent["id"], to) in self.got, sent | {"to": to}

    def none_come(self, verb: str) -> Cases:
        for line, at in self.arrivals():
            ends = line["from"], line["device"]
            if (since := self.when(f"{verb}_committed", *ends)) < inf:
                yield at <= since or line["at"] >= self.when("resume_asked", *ends), (since, line)


def p1_custody(facts: Facts) -> Cases:
    return facts.all_come(lambda sent, to: (sent["id"], to) in facts.accepted and not is_file(sent))


def p2_revocation(facts: Facts) -> Cases:
    return facts.none_come("revoke")


def p2_suspension(facts: Facts) -> Cases:
    return facts.none_come("suspend")


def p2_leaving(facts: Facts) -> Cases:
    """Only the mission's rule permits the leavers' edges, so nothing at all may pass."""
    return facts.none_come("leave")


def p3_expiry(facts: Facts) -> Cases:
    for line, at in facts.arrivals():
        if sent := facts.sent.get(line.get("id")):
            yield at <= sent["expires_at"], (line, sent)


def p4_freshness(facts: Facts) -> Cases:
    for line, at in facts.arrivals():
        for stale in facts.of["stale"]:
            is_from_it = not stale["relays"] or line.get("relay") in stale["relays"]
            if is_from_it and stale["since"] < at and line["at"] < stale["at"]:
                yield at <= stale["since"] + 10 * SECOND, (line, stale)


def p5_order(facts: Facts) -> Cases:
    newest: dict[tuple[str, str], int] = {}
    for line in facts.of["delivered"]:
        if (sent := facts.sent.get(line["id"])) and not is_file(sent) and facts.got[line["id"], line["device"]] is line:
            edge = sent["from"], line["device"]
            may_be_late = bool(line.get("late")) and sent["from"] in facts.with_standby
            yield sent["n"] > newest.get(edge, -1) or may_be_late, line
            newest[edge] = max(sent["n"], newest.get(edge, -1))


def p5_once(facts: Facts) -> Cases:
    """Only a kill of the application brings a bundle or a file again."""
    last: dict[tuple[str, str], int] = {}
    for line in facts.of["delivered"]:
        copy, kills = (line["id"], line["device"]), facts.by_device["killed", line["device"]]
        yield copy not in last or any(last[copy] <= kill["at"] <= line["at"] for kill in kills), line
        last[copy] = line["at"]


def p5_no_gaps(facts: Facts) -> Cases:
    """Before a bundle, notices count all the accepted ones ahead of it that never come."""
    missing: dict[tuple[str, str], list[int]] = defaultdict(list)
    for bundle, to in facts.accepted.keys() - facts.got.keys():
        if not is_file(sent := facts.sent[bundle]):
            missing[sent["from"], to].append(sent["n"])
    for numbers in missing.values():
        numbers.sort()
    told: dict[tuple[str, str], float] = defaultdict(int)
    for line in facts.lines:
        if line["ev"] == "skipped" and not is_file(line) and line["reason"] != "restored":
            is_open = line.get("at_least") and line["from"] in facts.with_standby
            told[line["from"], line["device"]] += inf if is_open else line["count"]
        elif line["ev"] == "delivered" and not is_file(line) and line["id"] in facts.sent:
            edge = line["from"], line["device"]
            if gaps := bisect_left(missing[edge], facts.sent[line["id"]]["n"]):
                yield told[edge] >= gaps, (gaps, told[edge], line)


def p6_secrecy(facts: Facts) -> Cases:
    return ((not line["found"], line) for line in facts.of["searched"])


def p7_caught_up(facts: Facts) -> Cases:
    for (bundle, to), at in facts.accepted.items():
        verdicts = facts.by_device["caught_up", to]
        index = bisect_left(verdicts, at, key=lambda it: it["asked_at"])
        if index < len(verdicts) and not is_file(sent := facts.sent[bundle]):
            verdict, ends = verdicts[index], (sent["from"], to)
            is_held = facts.when("suspend_asked", *ends) < verdict["at"]
            is_held &= verdict["asked_at"] < facts.when("resume_committed", *ends)
            for hold in facts.of["held"]:
                is_held |= hold["device"] in ends and hold["since"] < verdict["at"] and verdict["asked_at"] < hold["at"]
            if facts.is_owed(sent, to, verdict["at"]) and not is_held:
                yield facts.got.get((bundle, to), {"at": inf})["at"] <= verdict["at"], (verdict, at, sent)


def content(facts: Facts) -> Cases:
    """Bundles and files come unchanged, from their sender, and to their recipients alone."""
    for line in facts.of["delivered"]:
        sent = facts.sent.get(line["id"], {"to": []})
        yield line["device"] in sent["to"] and all(line[key] == sent[key] for key in ("from", "digest")), line


def urgent_marks(facts: Facts) -> Cases:
    for line in facts.of["delivered"]:
        if sent := facts.sent.get(line["id"]):
            yield bool(line.get("urgent")) == (sent.get("lane") in ("urgent", "alert")), line


def files_come(facts: Facts) -> Cases:
    return facts.all_come(lambda sent, _: is_file(sent))


def files_end_for_a_cause(facts: Facts) -> Cases:
    """Also those that have expired since. A standby may hear that its primary has collected one."""
    for line in filter(is_file, facts.of["delivered"] + facts.of["skipped"]):
        file, to = line["id"] if "id" in line else line["ids"][0], line["device"]
        if sent := facts.sent.get(file):
            has_come = (file, to) in facts.got and line.get("reason") in (None, "restored")
            yield has_come or not facts.is_owed(sent, to, line["at"]), line


def orders_reach_all(facts: Facts) -> Cases:
    return facts.all_come(lambda sent, _: sent.get("mission") or sent.get("audience"))


def queued_mail_goes(facts: Facts) -> Cases:
    """Exit code 3, a 202 or a recorded ticket is enough, whatever is killed next."""
    return facts.all_come(lambda sent, to: (sent["id"], to) not in facts.accepted and not is_file(sent))


def standby_loses_nothing(facts: Facts) -> Cases:
    return facts.all_come(lambda _, to: to in facts.with_standby)


def takeover_is_no_clone(facts: Facts) -> Cases:
    return (("device_cloned" not in line["problems"], line) for line in facts.of["repaired"])


def repeats_are_one(facts: Facts) -> Cases:
    return ((line["id"] == line["first"], line) for line in facts.of["repeated"])


def cancelled_never_comes(facts: Facts) -> Cases:
    for line in facts.of["cancel_answered"]:
        if line["state"] == "cancelled":
            yield (line["id"], line["to"]) not in facts.got, line


def outcomes_are_true(facts: Facts) -> Cases:
    handed = {(line.get("id"), line["device"]) for line in facts.of["handed"]}
    for line in facts.of["told"]:
        copy, sent = (line["id"], line["to"]), facts.sent.get(line["id"])
        if not sent:
            yield False, line
        elif line["state"] in NEVER_HAD:
            yield copy not in facts.got and (is_file(sent) or copy not in handed), line
        # A phone can sign for a bundle, and be revoked before it shows it.
        elif line["state"] == "delivered" and ("revoke_asked", line["to"]) not in facts.moments:
            yield copy in facts.got, line


def revoked_is_true(facts: Facts) -> Cases:
    return ((facts.when("revoke_asked", "", line["device"]) < line["at"], line) for line in facts.of["heard_revoked"])


def reports_are_true(facts: Facts) -> Cases:
    for report in facts.of["report"]:
        if report["vouched"]:
            # A file counts as its bundle, which the fleet's lines do not name.
            lines = facts.by_device["delivered", report["name"]]
            read = {it["id"].removesuffix("/file") for it in lines if not is_file(it) or it["id"].endswith("/file")}
            # Where evidence is gone, only a bundle that was never accepted may be missing.
            read = {it for it in read if not report.get("at_least") or (it, report["name"]) in facts.accepted}
            counted = sum(report["total"][fate] for fate in ("acknowledged", "maybe_handed", "unknown"))
            unlisted = read - {it["id"] for it in report["bundles"]}
            yield len(read) <= counted and len(unlisted) <= report["unnamed"], (len(read), unlisted, report)


def commits_last(facts: Facts) -> Cases:
    """Each has a number of its own, and is listed and audited at the end."""
    commits = facts.of["revoke_committed"] + facts.of["suspend_committed"]
    uses, (end,) = Counter(line["number"] for line in commits), facts.of["listed"]
    for line in commits:
        yield uses[line["number"]] == 1 and all(line["number"] in end[it] for it in ("committed", "audited")), line


def tokens_are_checked(facts: Facts) -> Cases:
    return ((line["status"] == line["expected"], line) for line in facts.of["guarded"])


def kept_requests_hold(facts: Facts) -> Cases:
    return facts.none_pass("outage")


def kept_requests_spare_others(facts: Facts) -> Cases:
    return ((line["code"] == 0, line) for line in facts.of["bystander"])


def a_hubs_leaving_is_whole(facts: Facts) -> Cases:
    return facts.none_pass("hub")


def a_hubs_edges_return(facts: Facts) -> Cases:
    """All that had waited on them comes, as far as the record knows the hub's first phone."""
    end = min((it["at"] for it in facts.of["revoke_asked"] if "edges" in it), default=0)
    last_return = max((it["at"] for it in facts.of["held"]), default=0)
    for sent in facts.sent.values():
        for to in sent["to"]:
            if "spare" in (sent["from"], to) and sent["at"] < last_return and facts.is_owed(sent, to, end - 1):
                yield (sent["id"], to) in facts.got, sent | {"to": to}


def a_hubs_new_phone_has_every_edge(facts: Facts) -> Cases:
    return ((it["codes"] == [0, 0] and it["got"] == ["spare", it["member"]], it) for it in facts.of["successor"])


def joiners_reach_the_lead(facts: Facts) -> Cases:
    return facts.all_come(lambda sent, _: sent["from"].startswith("joiner"))


def leavers_are_revoked(facts: Facts) -> Cases:
    for line in facts.of["leaver_ends"]:
        yield line["code"] == 1 and bool(facts.by_device["heard_revoked", line["device"]]), line


def each_consumer_gets_all(facts: Facts) -> Cases:
    """Unchanged, and under one `event_id`. A standby gets no bundle that has expired since."""
    for gateway in facts.of["consumers"]:
        name, events = gateway["device"], defaultdict(set)
        for line in facts.by_device["consumed", name]:
            events[line["id"], line["consumer"]].add((line["event_id"], line["digest"]))
        for bundle in {bundle for bundle, _ in events}:
            if name not in facts.with_standby or facts.is_owed(facts.sent[bundle], name, facts.lines[-1]["at"]):
                first, *others = (events.get((bundle, consumer), set()) for consumer in gateway["names"])
                yield len(first) == 1 and all(it == first for it in others), (bundle, first, others)


def receipts_wait_for_all_consumers(facts: Facts) -> Cases:
    """A `consumed` line is written just before the confirmation is sent."""
    read_at = {(it["id"], it["device"], it["consumer"]): it["at"] for it in reversed(facts.of["consumed"])}
    for line in facts.of["told"]:
        for gateway in facts.by_device["consumers", line["to"]] if line["state"] == "delivered" else []:
            for consumer in gateway["names"]:
                yield read_at.get((line["id"], line["to"], consumer), inf) < line["at"], (consumer, line)


def the_desk_shows_each_report_once(facts: Facts) -> Cases:
    for line in facts.of["shown"]:
        firsts = (it for it in facts.by_device["delivered", "post"] if facts.got[it["id"], "post"] is it)
        came = [it["digest"] for it in firsts if it["from"] == line["sender"] and not is_file(it)]
        yield from (
            (shown == sent, (line["sender"], shown, sent)) for shown, sent in zip_longest(line["digests"], came)
        )


def replaced_values_stay_behind(facts: Facts) -> Cases:
    """They never come and get no notice, and nothing else is called superseded."""
    replaced = {line["id"] for line in facts.of["replaced"]}
    yield from (((bundle, "post") not in facts.got, facts.sent[bundle]) for bundle in replaced)
    for line in facts.of["told"]:
        if line["state"] == "superseded":
            yield line["id"].removesuffix("/file") in facts.outdated, line
    for sender in {facts.sent[bundle]["from"] for bundle in replaced}:
        own = [it["id"] for it in facts.sent.values() if it["from"] == sender and not is_file(it)]
        notices = {it["event_id"]: it for it in facts.by_device["skipped", "post"] if not is_file(it)}.values()
        told = sum(it["count"] for it in notices if it["from"] == sender)
        yield told <= sum(it not in replaced and (it, "post") not in facts.got for it in own), (sender, told)


def the_last_value_comes(facts: Facts) -> Cases:
    """So does each that its sender hears no other end of."""
    yield from facts.all_come(lambda sent, _: sent.get("latest"))
    ends = {line["id"] for line in facts.of["told"]}
    yield from ((bundle in ends or (bundle, "post") in facts.got, facts.sent[bundle]) for bundle in facts.outdated)


def resent_bundles_come_once(facts: Facts) -> Cases:
    """Each that expired with no signal is sent again, with its file."""
    copies = Counter(line["digest"] for line in facts.got.values() if is_file(line) or line["device"] == "post")
    for line in facts.of["lapsed"]:
        yield copies[facts.sent[line["id"]]["digest"]] == 1, line
        if file := facts.sent.get(f"{line['id']}/file"):
            yield copies[file["digest"]] > 0, file


def faults_cost_only_time(facts: Facts) -> Cases:
    """The network mends itself, nothing panics, and no call fails in a way that the manual does not name."""
    yield from ((line.get("ok", False), line) for line in facts.of["repaired"] + facts.of["surprise"])
    yield from ((not line["timed_out"], line) for line in facts.of["settled"])


Check = Callable[[Facts], Cases]
