"""The steps of a run on separate machines. Give each to every machine, as root; `bench/README.md` has their order."""

import argparse
import json
import os
import shutil
import signal
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

import checks
import clocks
import node
import usage
from layout import (
    ADMIN,
    CONDUCTOR,
    HERE,
    HISTORY,
    LOGS,
    MEETING_PORT,
    NODE,
    NODE_PORT,
    SHARED,
    WORK,
    ZONES,
    group,
    hosts,
    place_in_zone,
    run,
    start,
)
from meeting import meet, sleep_until

WORKLOAD, CUES = WORK / "workload", WORK / "cues"
OPERATOR = "postern", "--admin", ADMIN, "--timeout", "2m"


def init() -> None:
    """Makes the network's keys. Do this once, before the shared folder is copied to the machines."""
    nodes = (f"--authority={host.zone}={host.name}:{NODE_PORT}" for host in hosts("authority"))
    run("postern", "init", "--dir", SHARED / "net", *nodes)


def found() -> None:
    """Starts the authority of a new network."""
    shutil.copytree(SHARED / "net", ADMIN.parent)
    start("usage", sys.executable, __file__, "watch")
    if HERE.role == "authority":
        shutil.copytree(ADMIN.with_name(f"authority-{HERE.zone}"), NODE)
        node.launch()
    if HERE == CONDUCTOR:
        run(*OPERATOR, "authority", "found", "--root-key", ADMIN.with_name("root.key"))


def up(recipe: str, *shape: str) -> None:
    """Starts the relays, and writes the workload with these arguments of `postern-fleet generate`."""
    # A node needs only the faults, which are the same at any scale.
    size = shape if HERE.role == "driver" else ("--scale", "0.01")
    run("postern-fleet", "generate", recipe, WORKLOAD, "--relays-per-zone", len(hosts("relay", ZONES[0])), *size)
    if HERE.role == "relay":
        where = "--zone", HERE.zone, "--address", f"{HERE.name}:{NODE_PORT}"
        invite = run(*OPERATOR, "relay", "add", f"{HERE.zone}-{place_in_zone()}", *where)
        run("postern", "relay", "init", "--dir", NODE, "--invite", "-", text=invite)
        while len(json.loads(run(*OPERATOR, "--json", "status", check=False))["relays"]) < len(hosts("relay")):
            time.sleep(1)
        node.launch()
    while HERE == CONDUCTOR and "All is well" not in run(*OPERATOR, "status", check=False):
        time.sleep(1)
    meet()


def play(cued: str, *options: str) -> None:
    """Starts the drivers, with further options of `postern-fleet run`. The phases `A,B` wait for `cue`."""
    if HERE.role != "driver":
        return
    share = f"{place_in_zone() * len(ZONES) + ZONES.index(HERE.zone)}/{len(hosts('driver'))}"
    stage = "--admin", ADMIN, "--share", share, "--meet", f"{CONDUCTOR.name}:{MEETING_PORT}"
    waits = ("--cued", cued) if HERE == CONDUCTOR else ()
    os.mkfifo(CUES)
    driver = "postern-fleet", "run", WORKLOAD, "--out", LOGS, "--history", HISTORY
    start("driver", *driver, *stage, *waits, *options, stdin=os.open(CUES, os.O_RDWR))


def chill() -> None:
    """After the fill: keeps a copy of each disk that will come back old, and empties the relays' page caches."""
    if HERE.role != "relay":
        return
    # A night's mail has come in a minute or two, and is sorted more slowly.
    usage.await_quiet_disk()
    if any(action == "snapshot" for _, _, action, _ in own_faults()):
        node.copy_disk_aside()
    os.sync()
    Path("/proc/sys/vm/drop_caches").write_text("3")


def conduct(cued: str) -> None:
    """Cues those phases, causes their faults, and returns when the drivers have ended."""
    faults = list(own_faults())
    for phase in cued.split(","):
        while HERE == CONDUCTOR and is_playing() and f"cue for {phase}" not in (LOGS / "driver.log").read_text():
            time.sleep(0.02)
        if phase == "connect":
            meet()
            chill()
        began = meet()
        if HERE == CONDUCTOR and is_playing():
            CUES.write_text("\n")
        for fault_phase, second, action, shares in faults:
            if fault_phase == phase and action != "snapshot":
                sleep_until(began + second)
                node.suffer(action, **shares)
    while HERE.role == "driver" and is_playing():
        time.sleep(1)
    meet()


def is_playing() -> bool:
    with suppress(OSError):
        return bool(Path(f"/proc/{group('driver')}/cmdline").read_bytes())
    return False


def own_faults() -> Iterator[tuple[str, float, str, dict[str, float]]]:
    if HERE.role == "driver":
        return
    phase = ""
    for event in map(json.loads, run("grep", "-E", '"(phase|fault)"', WORKLOAD / "events.jsonl").splitlines()):
        if event["op"] == "phase":
            phase = event["name"]
        elif event["target"] in (node.TARGET, f"zone:{HERE.zone}"):
            shares = {key: event[key] for key in ("cpu", "thread_cpu") if event.get(key)}
            if event["action"] != "cut_direct" or HERE.role == "relay":
                yield phase, event["t"] / 1000, event["action"], shares


def boot() -> None:
    """Starts the node again after a power cut."""
    node.forget_boot()
    node.suffer("start")


def spent(unix_time: str, seconds: str) -> None:
    """Prints what the machine spent in that span."""
    print(usage.summary(float(unix_time), float(seconds)))


def gather(parts_each: str) -> None:
    """Once the drivers have ended: gives each so many parts of the whole history."""
    checks.offer(int(parts_each))
    if HERE.role == "driver":
        checks.gather(int(parts_each))


def check(side_by_side: str) -> None:
    """Runs both checkers on each part, so many at a time. With 0, only the fleet's."""
    if HERE.role == "driver":
        checks.check(int(side_by_side))


def clear() -> None:
    """Ends this run's programs, and deletes all but its logs."""
    for file in LOGS.glob("*.pid"):
        with suppress(ProcessLookupError):
            os.killpg(group(file.stem), signal.SIGKILL)
        file.unlink()
    node.drop()
    if node.CPU_GROUP.exists():
        node.throttle({})
    node.forget_boot()
    shutil.rmtree(WORK)


STEPS: list[Callable[..., object]] = [clocks.align, init, found, up, play, conduct, meet]
STEPS += [boot, spent, gather, check, clear, usage.watch]

if __name__ == "__main__":
    by_name = {step.__name__: step for step in STEPS}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=by_name)
    parser.add_argument("words", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    LOGS.mkdir(parents=True, exist_ok=True)
    by_name[arguments.step](*arguments.words)
