"""This machine's relay or authority node, and the faults that befall it."""

import json
import math
import os
import shutil
import signal
import socket
import time
from pathlib import Path

from layout import HERE, LOGS, METRICS_PORT, NODE, NODE_PORT, WORK, group, hosts, place_in_zone, run, start
from records import UNDOINGS

RELAY_MEMORY = 4 << 30
MEMORY_GROUP = Path("/sys/fs/cgroup/memory/postern-bench")
CPU_GROUP = Path("/sys/fs/cgroup/cpu/postern-bench")
PERIOD_US, QUOTA_US_MIN = 20_000, 1_000
# A relay gives its lease's link this priority, also through a peer.
LEASE_PACKETS = "meta priority 0:6 tcp dport"
LIVE_DISK, OLD_DISK = NODE / "data", WORK / "old-disk"
TARGET = f"relay:{HERE.zone}:{place_in_zone()}" if HERE.role == "relay" else f"authority:{HERE.zone}"


def launch() -> None:
    CPU_GROUP.mkdir(exist_ok=True)
    if HERE.role == "authority":
        start("node", *within(CPU_GROUP), "postern", "authority", "run", "--dir", NODE)
        return
    # The limit counts the page cache too.
    MEMORY_GROUP.mkdir(exist_ok=True)
    (MEMORY_GROUP / "memory.limit_in_bytes").write_text(str(RELAY_MEMORY))
    limited = *within(CPU_GROUP), *within(MEMORY_GROUP)
    start("node", *limited, "postern", "relay", "run", "--dir", NODE, "--metrics", f"127.0.0.1:{METRICS_PORT}")


def within(cgroup: Path) -> tuple[str, ...]:
    return "sh", "-c", f'echo $$ >{cgroup}/cgroup.procs && exec "$@"', "-"


def suffer(action: str, **fault: float) -> None:
    # The history wants an undoing dated before it begins, and a fault once it is in force.
    began = time.time()
    match action:
        case "kill":
            kill_in_silence()
        case "rollback":
            kill_in_silence()
            LIVE_DISK.rename(WORK / "lost-disk")
            OLD_DISK.rename(LIVE_DISK)
        case "cut_authority" | "cut_direct":
            addresses = ",".join(socket.gethostbyname(host.name) for host in hosts("authority"))
            detours = [LEASE_PACKETS] if action == "cut_authority" else []
            drop(f"ip saddr {{{addresses}}} tcp sport", f"ip daddr {{{addresses}}} tcp dport", *detours)
        case "heal":
            drop()
        case "throttle":
            throttle(fault)
        case "unthrottle":
            throttle({})
        case "start":
            drop()
            launch()
        case "pause" | "resume":
            os.killpg(group("node"), signal.SIGSTOP if action == "pause" else signal.SIGCONT)
        case _:
            raise SystemExit(f"there is no way to cause {action} here")
    at = began if action in UNDOINGS else time.time()
    with (LOGS / "faults.jsonl").open("a") as lines:
        print(json.dumps({"ev": "fault", "at": int(at * 1e6), "action": action, "target": TARGET} | fault), file=lines)


def throttle(fault: dict[str, float]) -> None:
    if "thread_cpu" in fault:
        raise SystemExit("only a driver that starts the nodes itself can throttle each thread")
    period_us = max(PERIOD_US, math.ceil(QUOTA_US_MIN / fault.get("cpu", 1)))
    (CPU_GROUP / "cpu.cfs_period_us").write_text(str(period_us))
    (CPU_GROUP / "cpu.cfs_quota_us").write_text(str(round(fault["cpu"] * period_us) if "cpu" in fault else -1))


def kill_in_silence() -> None:
    """As when the machine stops: no peer gets a reset, and nothing in memory tells that the disk is the same."""
    drop("tcp sport", "tcp dport")
    os.killpg(group("node"), signal.SIGKILL)
    while run("pgrep", "--pgroup", group("node"), "--runstates", "R,S,D", check=False):
        time.sleep(0.02)
    forget_boot()


def forget_boot() -> None:
    for witness in Path("/dev/shm").glob("postern-witness-*"):
        witness.unlink()


def drop(*matches: str) -> None:
    rules = "".join(f"{match} {NODE_PORT} drop;" for match in matches)
    chains = (f"chain {way} {{ type filter hook {way} priority 0; {rules} }}\n" for way in ("input", "output"))
    run("nft", "-f", "-", text=f"table ip bench\ndelete table ip bench\ntable ip bench {{\n{''.join(chains)}}}")


def copy_disk_aside() -> None:
    """Copies it while the relay runs, and stops that only for what has changed since."""
    copy = "rsync", "--archive", "--delete", "--modify-window=-1", f"{LIVE_DISK}/", OLD_DISK
    shutil.rmtree(OLD_DISK, ignore_errors=True)
    # At the disk's whole rate the relay would count as slow, and lose its partitions.
    run(*copy, "--bwlimit=70m", "--fsync", check=False)
    suffer("pause")
    run(*copy)
    suffer("resume")
