"""One check a promise. Each yields once for every case that it judges: None if it held, or else what went wrong."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from .history import CLOCK_MARGIN, EXPIRY_MARGIN, LEASE, NEVER, SECOND, Copy, Edge, Event, History
from .outages import Outages

Findings = Iterator[str | None]

# What is queued this long after a device has left was never handed to it.
CLEARED_AFTER = 120 * SECOND


def unless(held: object, *complaint: object) -> str | None:
    return None if held else " ".join(map(str, complaint))


def end_of(history: History) -> int:
    return max((event["at"] for event in history.events["settled"]), default=0)


def came_by(handed: Event) -> int:
    """The Python client's `at` is the earliest that the bytes can have come, so it gives the latest too."""
    return int(handed["read_at" if "read_at" in handed else "at"])


def custody(history: History) -> Findings:
    end, outages = end_of(history), Outages(history)
    ends_of_files: dict[tuple[str, str], list[Event]] = {}
    for notice in history.events["skipped"]:
        if notice.get("lane") == "bulk":
            ends_of_files.setdefault((notice["ids"][0], notice["device"]), []).append(notice)
    for copy in history.copies.values():
        if copy.accepted == NEVER:
            continue
        if any(start < copy.sent["at"] and copy.accepted < stop for start, stop in outages.without_two_zones):
            yield f"{copy} was accepted while two zones were out"
        ends = ends_of_files.get((copy.sent["id"], copy.to), [])
        # Relays no longer have the pieces that a restored recipient once signed for, and it is told so.
        lacks_part = any(
            each["reason"] == "restored" and history.life(copy.to, copy.sent["at"]) < history.life(copy.to, each["at"])
            for each in ends
        )
        for each in ends:
            if each["reason"] not in ("restored", "cancelled", "not_member") and copy.accepted < each["at"]:
                yield unless(not history.is_releasable(copy, each["at"], each["at"]), "ended with no cause:", each)
        is_due = history.is_releasable(copy, end, end) and not lacks_part
        yield unless(copy.deliveries or not is_due, copy, "was accepted, and never came")
    # A history need not say what its recipients were shown.
    shows_urgency = any("urgent" in event for event in history.events["delivered"])
    for event in history.events["delivered"]:
        found = history.copy_of(event)
        genuine = found and (found.sent["from"], found.sent["digest"]) == (event["from"], event["digest"])
        yield unless(genuine, "nobody sent this:", event)
        if found and shows_urgency and event.get("urgent", False) != (found.sent.get("lane") in ("urgent", "alert")):
            yield f"{found} came with another urgency"


def is_out_of_quarantine(history: History, copy: Copy | None, at: int) -> bool:
    return copy is not None and any(
        copy.sent["from"] in release["devices"] and release["at"] < at and copy.sent["at"] < release["before"]
        for release in history.events["release_asked"]
    )


def revocation(history: History) -> Findings:
    for handed in history.events["handed"]:
        copy, at = history.copy_of(handed), history.arrival(handed)
        sender, device = edge = copy.edge if copy else (handed["from"], handed["device"])
        for each in history.revocations[device]:
            yield unless(at <= each.committed, "handed after the device's revocation at", each.committed, handed)
        for each in history.revocations[sender]:
            allowed = at <= each.committed or is_out_of_quarantine(history, copy, came_by(handed))
            yield unless(allowed, "handed after its sender's revocation at", each.committed, handed)
        for each in history.revocations[edge]:
            reopened = history.regranted(edge, each)
            is_old = copy and (copy.accepted < reopened or copy.sent["at"] < each.asked)
            allowed = at <= each.committed or (came_by(handed) > reopened and not is_old)
            yield unless(allowed, "handed after the edge's revocation at", each.committed, handed)
        for begun, ended in history.suspended(edge):
            yield unless(at <= begun.committed or came_by(handed) >= ended.asked, "handed while suspended:", handed)


def missions(history: History) -> Findings:
    """An order passes only between members. Only a leaving stops one, and then for good."""
    for handed in history.events["handed"]:
        if copy := history.copy_of(handed):
            for left, back in history.absences(copy):
                allowed = history.arrival(handed) <= left.committed or came_by(handed) >= back.asked
                yield unless(allowed, "handed after one end had left the mission at", left.committed, handed)
    for notice in history.events["skipped"]:
        for named in history.named_in(notice) if notice["reason"] == "not_member" else ():
            yield unless(history.may_be_stopped(named, notice["at"]), named, "was skipped, though nobody had left")
    for copy in history.copies.values():
        if copy.stopped != NEVER:
            remembered = [at for at in copy.deliveries if not history.forgot(copy.to, *sorted((at, copy.stopped)))]
            yield unless(not remembered, copy, "came, and had a notice in its place at", copy.stopped)
    for copy, told in history.words():
        if told["state"] == "not_member":
            is_true = history.may_be_stopped(copy, told["at"]) and copy.came == NEVER
            yield unless(is_true, copy, "came, or nobody had left, but its sender was told:", told)


def expiry(history: History) -> Findings:
    for handed in history.events["handed"]:
        copy, at = history.copy_of(handed), history.arrival(handed)
        if copy:
            yield unless(at <= copy.sent["expires_at"], "handed after", copy.sent["expires_at"], handed)
        if copy or handed["from"]:
            grants = history.grants[copy.edge if copy else (handed["from"], handed["device"])]
            in_date = any(grant.asked <= came_by(handed) and at <= grant.expires for grant in grants)
            yield unless(in_date, "handed with no grant in date:", handed)
    # A bundle that came in time waits in the socket or the inbox for an application that is slow, or not running.
    judged = {(handed.get("id"), handed["device"]) for handed in history.events["handed"]}
    for event in history.events["delivered"]:
        if copy := history.copy_of(event):
            at, due = event["at"], copy.sent["expires_at"]
            if (event["id"], copy.to) in judged:
                due = max([due, *(start for start in history.starts[copy.to] if start <= at)]) + CLOCK_MARGIN
                at = event.get("slow_since") or at
            yield unless(at <= due, "delivered after", copy.sent["expires_at"], event)


def freshness(history: History) -> Findings:
    outages = Outages(history)
    for handed in history.events["handed"]:
        at = history.arrival(handed)
        for start, stop in outages.without_authority[handed["relay"]]:
            if start < at and came_by(handed) < stop:
                booted = any(start < each < at for each in outages.starts[handed["relay"]])
                yield unless(at <= start + LEASE and not booted, "handed with no authority since", start, handed)


def order(history: History) -> Findings:
    latest: dict[tuple[Edge, int, int], int] = {}
    seen: set[tuple[str, str, int]] = set()
    for event in history.events["delivered"]:
        if not (copy := history.copy_of(event)):
            continue
        life = history.life(copy.to, event["at"])
        branch = copy.edge, life, history.life(event["from"], copy.sent["at"])
        if (event["id"], copy.to, life) in seen:
            yield f"{copy} came twice, at {copy.deliveries}"
        else:
            yield unless(copy.sent["n"] > latest.get(branch, -1), copy, "came after a later one, at", event["at"])
        seen.add((event["id"], copy.to, life))
        latest[branch] = max(copy.sent["n"], latest.get(branch, -1))
    yield from branches(history)
    yield from gaps(history)
    yield from spare_notices(history)


def branches(history: History) -> Findings:
    """What a sender had had accepted before it was restored comes ahead of what it sends afterwards."""
    youngest: dict[Edge, int] = defaultdict(int)
    for event in history.events["delivered"]:
        copy = history.copy_of(event)
        if copy and history.rollbacks[event["from"]] and event["at"] == copy.deliveries[0]:
            later = youngest[copy.edge]
            if history.life(event["from"], copy.sent["at"]) < history.life(event["from"], later):
                yield unless(later <= copy.accepted + CLOCK_MARGIN, copy, "came after one that was sent at", later)
            youngest[copy.edge] = max(later, copy.sent["at"])


def gaps(history: History) -> Findings:
    """A delivery may pass over an accepted bundle only if a notice has truly stood for it, or it is revoked."""
    waiting: dict[tuple[Edge, int], list[Copy]] = defaultdict(list)
    for copy in sorted(history.copies.values(), key=lambda copy: -copy.sent["n"]):
        if copy.accepted != NEVER:
            waiting[copy.edge, history.life(copy.edge[0], copy.sent["at"])].append(copy)
    notices: Counter[Edge] = Counter()
    # How many gaps the least counts so far may leave uncounted, and how many they have.
    allowed: Counter[Edge] = Counter()
    uncounted: Counter[Edge] = Counter()
    for event in history.timeline:
        if event["ev"] == "skipped" and event["reason"] != "restored":
            notices[event["from"], event["device"]] += event["count"]
            if event.get("at_least") and history.rollbacks[event["from"]]:
                edge = event["from"], event["device"]
                own = [copy for copy in history.copies.values() if copy.edge == edge]
                allowed[edge] = history.numbers_used_twice(own, event["at"] + CLOCK_MARGIN) if own else 0
            yield unless(event["reason"] != "unopenable", "an honest sender's bundle did not open:", event)
            yield unless(event["reason"] != "lost", "an accepted bundle was skipped as lost:", event)
            for named in history.named_in(event):
                is_expiry = event["reason"] in ("expired", "unknown")
                early = is_expiry and event["at"] + EXPIRY_MARGIN < named.sent["expires_at"]
                yield unless(not early, named, "was called expired at", event["at"])
                earlier_deliveries = (at for at in named.deliveries if at < event["at"])
                came = any(not history.forgot(named.to, at, event["at"]) for at in earlier_deliveries)
                yield unless(not came, named, "had come, and was named in a notice at", event["at"])
        elif event["ev"] == "delivered" and (delivered := history.copy_of(event)):
            earlier = waiting[delivered.edge, history.life(event["from"], delivered.sent["at"])]
            while earlier and earlier[-1].sent["n"] < delivered.sent["n"]:
                copy = earlier.pop()
                if min(copy.deliveries, default=NEVER) <= event["at"] or history.withheld_from(copy) < event["at"]:
                    continue
                notices[copy.edge] -= 1
                is_over = copy.sent["expires_at"] < event["at"] + EXPIRY_MARGIN or copy.stopped <= event["at"]
                yield unless(is_over, copy, "was passed over:", event)
                uncounted[copy.edge] += notices[copy.edge] < 0
                is_told = notices[copy.edge] >= 0 or uncounted[copy.edge] <= allowed[copy.edge]
                yield unless(is_told, copy, "left a gap with no notice before", event)
                notices[copy.edge] = max(notices[copy.edge], 0)


def spare_notices(history: History) -> Findings:
    """No bundle is told twice, as two notices or as a notice and a delivery, unless a restore has undone the first."""
    copies: dict[Edge, list[Copy]] = defaultdict(list)
    for copy in history.copies.values():
        copies[copy.edge].append(copy)
    notices: dict[Edge, list[Event]] = defaultdict(list)
    for notice in history.events["skipped"]:
        notices[notice["from"], notice["device"]].append(notice)
    for edge, told in notices.items():
        device = edge[1]
        # What the device remembers just before each restore, and at the end.
        for end in (*(back - 1 for _, back in history.restores[device]), NEVER):
            remembered = [each for each in told if history.remembers(device, each["at"], end)]
            count = sum(each["count"] for each in remembered)
            missing = sum(not any(history.remembers(device, at, end) for at in it.deliveries) for it in copies[edge])
            yield unless(count <= missing, edge, "had notices of", count, "bundles, and lacks", missing)


def senders_told(history: History) -> Findings:
    for copy, told in history.words():
        if told["state"] == "delivered":
            yield unless(copy.deliveries, copy, "never came, but its sender was told:", told)
        elif told["state"] in ("expired", "cancelled", "superseded"):
            yield unless(copy.came == NEVER, copy, "came, but its sender was told:", told)
        elif told["state"] in ("withheld", "recipient_replaced", "in_doubt", "no_grant"):
            yield from told_of_a_revocation(history, copy, told)
    if any(each["receipts"] for each in history.events["outcomes"]):
        yield from senders_left_waiting(history)


def senders_told_of_files(history: History) -> Findings:
    """A part of a file may have left when it is stopped."""
    for copy, told in history.words():
        if copy.sent.get("lane") != "bulk":
            continue
        if told["state"] == "delivered":
            yield unless(copy.deliveries, copy, "never came, but its sender was told:", told)
        elif told["state"] in ("expired", "cancelled", "withheld", "not_member"):
            yield unless(not copy.deliveries, copy, "came, but its sender was told:", told)


def told_of_a_revocation(history: History, copy: Copy, told: Event) -> Findings:
    at = told["at"]
    is_revoked = any(each.asked <= at for subject in (*copy.edge, copy.edge) for each in history.revocations[subject])
    yield unless(is_revoked or at < copy.accepted, copy, "was accepted and nothing was revoked, yet:", told)
    yield unless(copy.came == NEVER, copy, "was handed over, yet:", told)


def senders_left_waiting(history: History) -> Findings:
    """Once the recipient has caught up after a bundle's expiry, word has a lease's time to reach the sender."""
    heard = {(told["id"], told["to"]) for told in history.events["told"]}
    end = end_of(history)
    asked = {
        each["device"]: each.get("asked_at", 0) for each in history.events["caught_up"] if each["at"] + LEASE < end
    }
    for key, copy in history.copies.items():
        sender, since = copy.edge[0], asked.get(copy.to, 0)
        if copy.deliveries or max(copy.accepted, copy.sent["expires_at"]) >= since or sender in history.hostile:
            continue
        forgotten = history.life(sender, copy.sent["at"]) < history.life(sender, NEVER)
        if not forgotten and end < history.withheld_from(copy) and history.is_surely_open(copy.edge, since, end):
            yield unless(key in heard, copy, "expired, and its sender was not told")


def secrecy(history: History) -> Findings:
    for search in history.events["searched"]:
        yield unless(search["bytes"] and not search["found"], "a search found a secret, or read nothing:", search)


def caught_up(history: History) -> Findings:
    verdicts: dict[str, list[tuple[int, int]]] = defaultdict(list)
    online: dict[str, int] = {}
    for event in history.timeline:
        if event["ev"] == "online":
            online[event["device"]] = event["at"]
        elif event["ev"] == "caught_up":
            verdicts[event["device"]].append((event.get("asked_at") or online[event["device"]], event["at"]))
    for each in verdicts.values():
        each.sort()
    for copy in history.copies.values():
        own, came = verdicts[copy.to], min(copy.deliveries, default=NEVER)
        for asked, at in own[bisect_right(own, (copy.accepted, NEVER)) :]:
            if came <= at:
                yield None
                break
            if history.is_releasable(copy, asked, at):
                yield f"{copy} was accepted at {copy.accepted} and missing at {at}, in a verdict asked at {asked}"
                break


def reports(history: History) -> Findings:
    """A revocation's report may not understate what a device got, nor doubt what came long after it had left."""
    copies: dict[str, dict[str, list[Copy]]] = defaultdict(lambda: defaultdict(list))
    for copy in history.copies.values():
        copies[copy.to][copy.sent["from"]].append(copy)
    handed = {(each.get("id"), each["device"]) for each in history.events["handed"] + history.events["delivered"]}
    for report in history.events["reported"]:
        device = report["device"]
        for bundle, sender in report["bundles"]:
            named = history.copies.get((bundle, device))
            yield unless(named and named.sent["from"] == sender, "nobody sent", bundle, "in report", report["number"])
        ended = [each for each in history.events["revoke_committed"] if each.get("number") == report["number"]]
        for sender, sent in copies[device].items():
            edge = sender, device
            is_ended = any(device in it.get("devices", ()) or list(edge) in it.get("edges", ()) for it in ended)
            # After a new grant or a restore, a bundle can have two places.
            is_regranted = any(history.regranted(edge, each) != NEVER for each in history.revocations[edge])
            if is_ended and not is_regranted and not history.rollbacks[sender]:
                got = [copy for copy in sent if (copy.sent["id"], device) in handed]
                yield from report_on_edge(history, report, sent, got)


def report_on_edge(history: History, report: Event, sent: list[Copy], got: list[Copy]) -> Findings:
    sender, device = edge = sent[0].edge
    said: Counter[str] = Counter()
    for each in report["edges"]:
        if each["from"] == sender:
            said.update({part: count for part, count in each.items() if part != "from"})
    about = edge, "in report", report["number"], dict(said)
    yield unless(said["never_handed"] <= len(sent) - len(got), len(got), "of", len(sent), "were handed over:", *about)
    yield unless(said["acknowledged"] <= len(got) or device in history.hostile, "only", len(got), "came:", *about)
    # Or a report could escape the rest by always pleading a fault.
    is_calm = all(each["target"].startswith("device:") for each in history.events["fault"])
    yield unless(report["vouched"] or not is_calm, "nothing failed, yet nobody vouches:", *about)
    if not report["vouched"]:
        return
    # What a lost relay alone had is lost with it.
    known = [it for it in got if it.accepted != NEVER or not report["in_doubt"] or has_witness(history, it, report)]
    exposed = said["acknowledged"] + said["maybe_handed"] + said["unknown"]
    yield unless(exposed >= len(known), len(known), "were handed over:", *about)
    named = {bundle for bundle, _ in report["bundles"]}
    left_out = [copy for copy in known if copy.sent["id"] not in named]
    yield unless(not left_out or not report["all_named"], *left_out, "is not named:", *about)

    revocation = min(history.revocations[device] + history.revocations[edge], key=lambda each: each.asked)
    accepted = sum(copy.accepted < revocation.asked for copy in sent)
    counted = exposed + said["never_handed"] + said["expired"]
    yield unless(accepted <= counted, accepted, "were accepted:", *about)
    yield unless(counted <= len(sent) or device in history.hostile, "only", len(sent), "were sent:", *about)
    until = revocation.committed if revocation in history.revocations[device] else report["at"]
    gone = history.left_before(device, until) + CLEARED_AFTER
    lasting = (copy for copy in sent if report["at"] + EXPIRY_MARGIN < copy.sent["expires_at"])
    cleared = sum(gone < copy.sent["at"] and copy.accepted < revocation.asked for copy in lasting)
    yield unless(said["never_handed"] >= cleared, cleared, "came long after the device had left:", *about)


def has_witness(history: History, copy: Copy, report: Event) -> bool:
    """Whether a relay has handed it over, and has had no fault that could keep it from saying so."""

    def silences(fault: Event, handed: Event) -> bool:
        targets = ("all", handed["relay"], "zone:" + "".join(handed["relay"].split(":")[1:2]))
        is_in_time = fault["at"] >= handed["at"] or fault["action"].startswith(("cut", "pause", "throttle"))
        return fault["target"] in targets and fault["at"] <= report["at"] and is_in_time

    handovers = (each for each in history.events["handed"] if history.copy_of(each) is copy)
    return any(not any(silences(fault, each) for fault in history.events["fault"]) for each in handovers)


def may_have_missed_a_revocation(history: History, copy: Copy) -> bool:
    """Its sender knows of one once it has caught up, a lease after the commit and since it was last restored."""
    sender, at = copy.edge[0], copy.sent["at"]
    own = (each for each in history.events["caught_up"] if each["device"] == sender and each["at"] < at)
    life = history.life(sender, at)
    asked = max((each.get("asked_at", 0) for each in own if history.life(sender, each["at"]) == life), default=0)
    return any(each.asked < copy.refused and asked < each.committed + LEASE for each in history.revocations[copy.edge])


def progress(history: History) -> Findings:
    settled: list[Event] = history.events["settled"]
    yield unless(settled and not settled[-1]["timed_out"], "the history does not end settled")
    yield unless(history.events["delivered"], "nothing was delivered")
    end = end_of(history)
    for copy in history.copies.values():
        sender, at = copy.edge[0], copy.sent["at"]
        forgotten = history.life(sender, at) < history.life(sender, NEVER) or sender in history.hostile
        excused = forgotten or (copy.in_doubt and may_have_missed_a_revocation(history, copy))
        excused |= copy.refused != NEVER and history.may_be_stopped(copy, copy.refused)
        if not excused and history.is_releasable(copy, at, end):
            yield unless(copy.accepted != NEVER and copy.refused == NEVER, copy, "was valid, and not accepted")


CHECKS: dict[str, Callable[[History], Findings]] = {
    "P1": custody,
    "P2": revocation,
    "P3": expiry,
    "P4": freshness,
    "P5": order,
    "P6": secrecy,
    "P7": caught_up,
    "missions": missions,
    "told": senders_told,
    "told of files": senders_told_of_files,
    "report": reports,
    "progress": progress,
}
# A file has no place in an order or a verdict, and a report counts it as its bundle.
NOT_OF_FILES = ("P5", "P7", "told", "report")
