"""Wrong clocks, reboots, slow disks and slow look-ups, for the processes of some nodes, devices or the "operator"."""

import struct
import subprocess
import time
import uuid
from pathlib import Path

from .deployment import Deployment


def machine_library(net: Deployment) -> Path:
    library = net.root / "machine.so"
    if not library.exists():
        source = Path(__file__).with_name("machine.c")
        subprocess.run(["cc", "-Wall", "-Werror", "-shared", "-fPIC", source, "-o", library, "-ldl"], check=True)
    return library


class Machines:
    """It holds for the processes that start from now on. A new clock or disk speed reaches them while they run."""

    def __init__(self, net: Deployment, *names: str) -> None:
        self.folder, library = net.root / f"machine-{names[0]}", machine_library(net)
        self.folder.mkdir()
        for name in names:
            net.nodes.environments[name] = {"LD_PRELOAD": str(library), "MACHINE": str(self.folder)}

    def _set(self, name: str, value: int) -> None:
        (self.folder / "draft").write_bytes(struct.pack("q", value))
        (self.folder / "draft").rename(self.folder / name)

    def shift_clocks(self, seconds: int) -> None:
        self._set("shift", seconds)

    def delay_syncs(self, seconds: float) -> None:
        self._set("sync-us", int(seconds * 1e6))

    def delay_reads(self, seconds: float) -> None:
        self._set("read-us", int(seconds * 1e6))

    def hang_reads(self) -> None:
        self._set("reads-hang", 1)

    def spoil_block(self, file: Path, start: int, for_good: bool = False) -> None:
        """Reads of those 4 KiB fail until one write replaces them all. `for_good` makes that write fail too."""
        self._set("bad-for-good", for_good)
        self._set("bad-block", start)
        self._set("bad-inode", file.stat().st_ino)

    def spoil_file(self, file: Path) -> None:
        """Every block of it is bad for good. Put it on tmpfs, where a relay has no quicker way to read the cache."""
        self.spoil_block(file, -1, for_good=True)

    def delay_look_ups(self, seconds: int) -> None:
        """Of names such as `named-127.0.0.1`, which no name server is asked for."""
        self._set("look-up", seconds)

    def fail_look_ups(self) -> None:
        self._set("names-out", 1)

    def boot(self, name: str) -> None:
        """The same name gives the same boot again."""
        (self.folder / "boot").write_text(f"{uuid.uuid5(uuid.NAMESPACE_OID, name)}\n")


def let_hours_pass(net: Deployment, hours: int, *devices: str) -> None:
    """A long outage: every node stops, and starts in a new boot with its wall clock that much further on."""
    net.nodes.stop(*net.nodes.relays)
    net.nodes.stop(*net.nodes.authorities)
    machines = Machines(net, *net.nodes, "operator", *devices)
    machines.boot("later")
    machines.shift_clocks(hours * 3600)
    net.nodes.start(*net.nodes)
    time.sleep(6)
    net.op("authority", "confirm-time")
    net.settle()


def preload(net: Deployment, machine: str, source: str, **variables: str) -> None:
    """Compiles a library, which that machine's processes load from now on."""
    file = net.root / f"{machine}-fault.c"
    file.write_text("#define _GNU_SOURCE\n" + source)
    subprocess.run(["cc", "-shared", "-fPIC", file, "-o", file.with_suffix(".so"), "-ldl"], check=True)
    net.nodes.environments[machine] = {"LD_PRELOAD": str(file.with_suffix(".so")), **variables}
