"""Stopped networks with their phones, as an earlier release left them. They are in regressions/samples.

A sample opens a second or two after it was stopped, in the same boot, whatever the day and the machine. To that end
the scene's programs get the boot id and the three clocks of that moment. The scene's own `time.time()` stays true.
"""

import itertools
import json
import math
import os
import shutil
import subprocess
import time
from pathlib import Path

from .command import ROOT, need
from .machines import machine_library
from .namespaces import shift_uptimes
from .network import Network
from .nodes import Node

SAMPLES = ROOT / "regressions/samples"
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
UPTIMES = {"monotonic": time.CLOCK_MONOTONIC, "boottime": time.CLOCK_BOOTTIME}
LEFT_OUT = ("*.log", "machine*")


def pack(net: Network, archive: Path, notes: object) -> None:
    net.cleanups.close()
    net.nodes.stop(*net.nodes.relays)
    net.nodes.stop(*net.nodes.authorities)
    shutil.copytree(net.nodes.memory, net.root / "memory")
    nodes = {
        name: (it.role, str(it.folder.relative_to(net.root)), it.address, it.metrics) for name, it in net.nodes.items()
    }
    facts = {
        "notes": notes,
        "nodes": nodes,
        "host": net.host,
        "next_port": next(net.ports),
        "boot": BOOT_ID.read_text(),
        "stopped_at": time.time(),
        "uptimes": {name: time.clock_gettime(clock) for name, clock in UPTIMES.items()},
    }
    (net.root / "sample.json").write_text(json.dumps(facts))
    kept = [it.name for it in net.root.iterdir() if not any(map(it.match, LEFT_OUT))]
    archive.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run(["tar", "-cSJf", "draft", *sorted(kept)], cwd=net.root, check=True)
    shutil.copy(net.root / "draft", archive)


def unpack(net: Network, archive: Path) -> object:
    """Into a network that is not set up. Gives the notes that it was packed with."""
    need(archive.exists(), f"there is no {archive}: run tools/write-samples")
    subprocess.run(["tar", "-xJf", archive], cwd=net.root, check=True)
    facts = json.loads((net.root / "sample.json").read_text())
    net.host, net.ports = facts["host"], itertools.count(facts["next_port"])
    for name, (role, folder, address, metrics) in facts["nodes"].items():
        net.nodes[name] = Node(role, net.root / folder, address, metrics)
    shutil.copytree(net.root / "memory", net.nodes.memory, dirs_exist_ok=True)

    (net.root / "boot_id").write_text(facts["boot"])
    subprocess.run(["mount", "--bind", net.root / "boot_id", BOOT_ID], check=True)
    library, now = machine_library(net), time.time()
    shift = math.ceil(facts["stopped_at"] + 1 - now)
    pause = now + shift - facts["stopped_at"]
    shift_uptimes({name: facts["uptimes"][name] + pause - time.clock_gettime(clock) for name, clock in UPTIMES.items()})
    os.environ.update(LD_PRELOAD=str(library), MACHINE=str(net.root / "machine"), ALL_CLOCKS_SHIFT=str(shift))
    return facts["notes"]


def no_devices(net: Network) -> None:
    """The history of a network that has only been set up."""
