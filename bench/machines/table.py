"""Prints where the time of a run on separate machines went, as Markdown. `bench/README.md` says how it counts."""

import argparse
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import mean, median

from records import WAITS, Json, Machine

# The least CPU that a request could take, in seconds, and the disk that a relay is given.
LIVE_BUNDLE, RECONNECT, DRAINED_BUNDLE, DISK_BYTES_A_SECOND, COPIES = 35e-6, 150e-6, 4.7e-6, 125 << 20, 3
# How far a relay must be from the median one, for that to count as a cause.
STOLEN_MIN, SLOWER_MAX, MORE_WORK_MIN, ONE_THREAD_MIN = 0.2, 0.75, 1.5, 0.85
LAST_SECONDS, LAST_SHOWN, AWAITED_SHOWN, STEPS_SHOWN = 30, 6, 4, 5
SERVING_THREAD, LOOK_MS, PEAK_SECONDS = "postern-worker", 50, 10
# A driver that began its events later than this, at the p99, has measured itself.
KEPT_UP_LAG_MS = 50
BUSY = {"computing": "computing", "socket_calls": "sending, in calls", "packets": "sending, outside Postern"}
BUSY |= {"disk": "disk", "stolen": "stolen"}
COLUMNS = BUSY | {wait: "idle, " + wait.replace("_", " ") for wait in WAITS}
WHY = "bundles, over the median", "processor, over the median", "stolen", "its busiest thread ran", "why"


class Phase:
    def __init__(self, report: Json, machines: dict[str, Machine]) -> None:
        self.report, self.name, self.machines = report, report["name"], machines
        self.start, self.seconds = report["started_at"] / 1e6, report["seconds"]
        self.served: dict[str, Json] = {name: it for name, it in report["by_relay"].items() if name in machines}
        ends = ((it["finished_at"] / 1e6 - self.start, name) for name, it in self.served.items() if it["finished_at"])
        self.ends = sorted(ends)

    def finished(self, percent: int) -> float:
        """When so many of the relays that served any request had finished. With no requests, when the phase ended."""
        return float(self.ends[-(-len(self.ends) * percent // 100) - 1][0] if self.ends else self.seconds)

    def total(self, name: str) -> int:
        return sum(it[name] for it in self.served.values())

    def hardware_limit(self) -> tuple[float, float]:
        """The seconds that all relays' cores would need, and those that their disks would."""
        relays = [it for it in self.machines.values() if it.role == "relay"]
        delivered = max(1, self.total("delivered"))
        drained = max(0, delivered - self.report["live_delivery"]["count"])
        cpu = self.total("accepted") * LIVE_BUNDLE + self.total("reconnects") * RECONNECT + drained * DRAINED_BUNDLE
        disk = COPIES * self.total("accepted_bytes") + self.total("delivered_bytes") * drained / delivered
        return cpu / sum(it.cores for it in relays), disk / DISK_BYTES_A_SECOND / len(relays)

    def limit(self) -> float:
        return float(max(self.report["scheduled_s"], *self.hardware_limit()))

    def custodians_out(self, reconnect: Json) -> int:
        """The most that were under a fault at one moment of that reconnect."""
        custodians = [self.machines[name] for name in reconnect["custodians"] if name in self.machines]
        moments = range(reconnect["due_ms"], reconnect["due_ms"] + round(reconnect["took_ms"]) + 1, LOOK_MS)
        return max(sum(it.is_out(self.start + ms / 1e3) for it in custodians) for ms in moments)

    def why_slow(self, name: str, start: float, end: float) -> list[str]:
        def work(served: Json) -> int:
            return int(served["accepted"] + served["delivered"])

        machine, since = self.machines[name], self.start + max(0, start)
        shares = machine.shares(since, self.start + end)
        more_work = work(self.served[name]) / max(1, median(map(work, self.served.values())))
        speed = machine.speed / median(it.speed for it in self.machines.values() if it.role == "relay")
        one_thread = machine.busiest_share(since, self.start + end)
        faults = machine.faults(self.start, self.start + end)
        causes = {
            f"a fault ({', '.join(faults)})": bool(faults),
            "a slower machine": shares["stolen"] >= STOLEN_MIN or speed <= SLOWER_MAX,
            "more work": more_work >= MORE_WORK_MIN,
            "one thread was full": one_thread >= ONE_THREAD_MIN,
        }
        cause = "; ".join(cause for cause, holds in causes.items() if holds) or "waiting for others"
        return [f"{more_work:.1f}", f"{speed:.2f}", f"{shares['stolen']:.0%}", f"{one_thread:.0%}", cause]


def show(title: str, head: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    head = list(head)
    print(f"### {title}\n")
    for row in head, ["---"] * len(head), *rows:
        print("|", " | ".join(map(str, row)), "|")
    print()


def show_times(phases: list[Phase], set_up: float) -> None:
    def row(phase: Phase) -> list[object]:
        times = phase.seconds, phase.limit(), phase.report["scheduled_s"], *phase.hardware_limit()
        ends = [f"{phase.finished(percent):.1f}" if phase.ends else "" for percent in (50, 90, 100)]
        tail = f"{phase.finished(100) - phase.finished(90):.1f}" if phase.ends else ""
        return [f"`{phase.name}`", *(f"{it:.1f}" for it in times), *ends, tail]

    head = "phase", "took", "limit", "by its schedule", "by the cores", "by the disks"
    sums = f"{sum(it.seconds for it in phases):.0f}", f"{sum(it.limit() for it in phases):.0f}"
    rows: list[list[object]] = [
        ["Set-up", f"{set_up:.0f}", *[""] * 8],
        *map(row, phases),
        ["All phases", *sums, *[""] * 7],
    ]
    show("Time, in seconds", (*head, "half of the relays done", "90%", "the last", "the tail"), rows)


def show_requests(phases: list[Phase]) -> None:
    def cell(waits: Json) -> str:
        return "; ".join(f"{waits[key] / 1e3:.2f}" for key in ("p50_ms", "p99_ms", "max_ms")) if waits["count"] else ""

    def steps(phase: Phase) -> str:
        longest = Counter(phase.report["tail"]["by_step"]).most_common(STEPS_SHOWN)
        return ", ".join(f"{step} {ms / 1e3:.2f}" for step, ms in longest)

    kinds = "reconnect", "accept", "live_delivery", "driver_lag"
    head = "phase", *(kind.replace("_", " ") for kind in kinds), "the slowest 1% of reconnects waited for, in the mean"
    rows = ([f"`{it.name}`", *(cell(it.report[kind]) for kind in kinds), steps(it)] for it in phases)
    show("Requests, in seconds: the median; the p99; the longest", head, rows)


def show_shares(title: str, spans: list[tuple[str, float, float]], machines: list[Machine]) -> None:
    def means(since: float, until: float) -> dict[str, float]:
        shares = [machine.shares(since, until) for machine in machines]
        return {column: mean(it[column] for it in shares) for column in COLUMNS}

    def row(name: str, since: float, until: float) -> list[str]:
        busiest = sorted(machine.busiest_share(since, until) for machine in machines)
        return [name, *(f"{by_span[name][it]:.0%}" for it in shown), f"{median(busiest):.0%}; {busiest[-1]:.0%}"]

    by_span = {name: means(since, until) for name, since, until in spans}
    shown = [column for column in COLUMNS if column in BUSY or any(it[column] >= 0.005 for it in by_span.values())]
    head = "phase", *(COLUMNS[column] for column in shown), "the busiest thread ran: median; most"
    show(f"{title}: shares of all cores, until 90% of the relays were done", head, (row(*span) for span in spans))


def show_last(phases: list[Phase]) -> None:
    def rows(phase: Phase) -> Iterable[list[str]]:
        for end, name in reversed(phase.ends[-LAST_SHOWN:]):
            if end >= phase.finished(90) and end > phase.report["scheduled_s"] + 1:
                yield [f"`{phase.name}`", f"`{name}`", f"{end:.1f}", *phase.why_slow(name, end - LAST_SECONDS, end)]

    title = f"The last relays, if over a second late, in their last {LAST_SECONDS} s"
    show(title, ("phase", "relay", "done at, s", *WHY), (row for it in phases for row in rows(it)))


def show_awaited(phases: list[Phase]) -> None:
    def rows(phase: Phase) -> Iterable[list[str]]:
        waits = phase.report["tail"]["by_relay"]
        for name in sorted(waits.keys() & phase.served, key=lambda it: (-waits[it], it))[:AWAITED_SHOWN]:
            part = f"{waits[name] / sum(waits.values()):.0%}"
            yield [f"`{phase.name}`", f"`{name}`", part, *phase.why_slow(name, 0, phase.report["scheduled_s"])]

    slow = [it for it in phases if it.report["reconnect"]["p99_ms"] > 1000]
    title = "Where the slowest 1% of reconnects waited, if their p99 is over a second"
    show(title, ("phase", "relay", "part of their wait", *WHY), (row for it in slow for row in rows(it)))


def show_faults_met(phases: list[Phase]) -> None:
    def rows(phase: Phase) -> Iterable[list[object]]:
        waits: dict[int, list[float]] = defaultdict(list)
        for it in phase.report["slowest_reconnects"]:
            waits[phase.custodians_out(it)].append(it["took_ms"] / 1e3)
        for out, seconds in sorted(waits.items()):
            yield [f"`{phase.name}`", out, len(seconds), f"{median(seconds):.2f}", f"{max(seconds):.2f}"]

    title = "The slowest 1% of reconnects, by the most custodians that were under a fault at once"
    show(title, ("phase", "custodians", "reconnects", "median, s", "longest"), (r for it in phases for r in rows(it)))


def show_setbacks(phases: list[Phase]) -> None:
    def counts(phase: Phase) -> str:
        setbacks: Counter[str] = Counter(phase.report["setbacks"])
        return ", ".join(f"`{kind}` {count:,}" for kind, count in setbacks.most_common())

    rows = ([f"`{it.name}`", f"{it.report['handshakes']:,}", counts(it)] for it in phases if it.report["setbacks"])
    show("What made phones try again", ("phase", "handshakes", "setbacks"), rows)


def show_relays(phases: list[Phase], relays: list[Machine]) -> None:
    def cell(relay: Machine, phase: Phase) -> str:
        span = phase.start, phase.start + phase.report["scheduled_s"]
        cores = relay.threads(*span)
        return f"{relay.shares(*span)['stolen']:.0%}; {cores.get(SERVING_THREAD, 0):.2f}; {sum(cores.values()):.2f}"

    usual = median(it.speed for it in relays)
    relays = sorted(relays, key=lambda it: (it.name.rpartition(":")[0], len(it.name), it.name))
    rows = ([f"`{it.name}`", f"{it.speed / usual:.2f}", *(cell(it, phase) for phase in phases)] for it in relays)
    title = "Each relay: the share that was stolen; the cores that its serving thread used; those of all its threads"
    show(title, ("relay", "processor, over the median", *(f"`{it.name}`" for it in phases)), rows)


def show_drivers(phases: list[Phase], reports: list[Json]) -> None:
    def row(phase: Phase) -> list[str]:
        own = [it for report in reports for it in report["phases"] if it["name"] == phase.name]
        kept_up = [it for it in own if it["driver_lag"]["p99_ms"] < KEPT_UP_LAG_MS]
        waits = ([it[kind]["p99_ms"] / 1e3 for it in kept_up] for kind in kinds)
        spreads = ("; ".join(f"{pick(it):.2f}" for pick in (min, median, max) if it) for it in waits)
        return [f"`{phase.name}`", f"{len(kept_up)} of {len(own)}", *spreads]

    kinds = "reconnect", "accept", "live_delivery"
    title = "The drivers that kept up, but for the first: the least, median and greatest of their own p99, in seconds"
    show(title, ("phase", "drivers", *(kind.replace("_", " ") for kind in kinds)), map(row, phases))


def show_needs(phases: list[Phase], by_role: dict[str, list[Machine]]) -> None:
    def stolen(machines: list[Machine], phase: Phase) -> str:
        shares = [it.shares(phase.start, phase.start + phase.report["scheduled_s"])["stolen"] for it in machines]
        return f"{mean(shares):.0%}; {max(shares):.0%}"

    def row(role: str, machines: list[Machine]) -> list[str]:
        sizes = (f"{max(it.most(name) for it in machines) / 1e9:.1f}" for name in ("memory", "disk"))
        cores = f"{max(it.most_cores(PEAK_SECONDS) for it in machines):.1f}"
        return [role, cores, *sizes, *(stolen(machines, phase) for phase in phases)]

    head = "role", f"cores, over {PEAK_SECONDS} s", "GB of memory", "GB of disk", *(f"`{it.name}`" for it in phases)
    title = "The most that one machine used, and the mean and greatest share that was stolen"
    show(title, head, (row(role, machines) for role, machines in by_role.items()))


def main(logs: Path) -> None:
    machines = {it.name: it for it in map(Machine, (file.parent for file in logs.rglob("machine.json")))}
    reports = [it.report for it in machines.values() if it.report]
    if not machines or not reports:
        raise SystemExit(f"{logs} must hold the folder of logs of every machine, with the first driver's report.json")
    # Only the first driver's report covers all shares.
    report = max(reports, key=lambda it: sum(phase["delivered"] for phase in it["phases"]))
    phases = [Phase(it, machines) for it in report["phases"]]
    by_role = {role: [it for it in machines.values() if it.role == role] for role in ("relay", "authority", "driver")}
    sizes = ", ".join(f"{role} {len(all)} of {all[0].cores} cores" for role, all in by_role.items() if all)
    print(f"`{report['workload']}`, seed {report['seed']}, {report['devices']:,} phones. Machines: {sizes}.\n")
    set_up = sum(report["setup"].values())
    show_times(phases, set_up)
    show_requests(phases)
    spans = [("Set-up", phases[0].start - set_up, phases[0].start)]
    spans += [(f"`{it.name}`", it.start, it.start + it.finished(90)) for it in phases]
    for title, role in ("Relays", "relay"), ("Authority nodes", "authority"), ("Drivers", "driver"):
        show_shares(title, spans, by_role[role])
    show_last(phases)
    show_awaited(phases)
    loaded = [it for it in phases if it.report["reconnect"]["count"] and it.report["accept"]["count"]]
    show_drivers(loaded, [it for it in reports if it is not report])
    show_needs(loaded, by_role)
    show_faults_met(loaded)
    show_setbacks(phases)
    show_relays(loaded, by_role["relay"])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="bench/machines/run table", description=__doc__)
    parser.add_argument("logs", type=Path, help="holds a copy of each machine's BENCH_LOGS")
    main(parser.parse_args().logs)
