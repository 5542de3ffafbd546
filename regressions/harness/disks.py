"""Small disks, real ones, and other programs that fill them."""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

from .deployment import RELAYS, ZONES
from .network import Network


def small_relays(deploy: Callable[..., Network]) -> Network:
    """On each, one edge's files can take 28 MiB, and one sender's 41."""
    return deploy(disks={f"{zone}-0": 160 for zone in ZONES})


def with_small_disks_at_the_nodes(deploy: Callable[..., Network], mib: int = 32) -> Network:
    """Each authority node's whole folder is on a disk of its own."""
    net = deploy(partitions=8, start=False)
    for name in net.nodes.authorities:
        net.mount(net.nodes[name].folder, mib)
        shutil.copytree(net.root / "offline" / name, net.nodes[name].folder, dirs_exist_ok=True)
    net.found()
    net.first_relays(RELAYS)
    return net


def move_to_small_disk(net: Network, folder: Path, mib: int) -> None:
    """The copy has no holes, so a file that reserves room takes it."""
    aside = folder.rename(net.root / "moving")
    net.mount(folder, mib)
    shutil.copytree(aside, folder, dirs_exist_ok=True)
    shutil.rmtree(aside)


def mount_ext4(net: Network, relay: str, mib: int) -> None:
    """Gives the relay's data a real disk. The loop device goes with the mount."""
    image, data = net.root / f"{relay}.image", net.nodes[relay].data
    with image.open("wb") as file:
        file.truncate(mib << 20)
    subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", image], check=True)
    data.mkdir(exist_ok=True)
    subprocess.run(["mount", "-oloop", image, data], check=True)
    net.mounts.append(data)


def deploy_on_ext4(deploy: Callable[..., Network], mib: int, **options: object) -> Network:
    net = deploy(start=False, **options)
    net.found()
    for name in RELAYS:
        net.invite_relay(name)
        mount_ext4(net, name, mib)
    net.nodes.start(*RELAYS)
    net.settle()
    return net


def fill(net: Network, relay: str) -> None:
    """Another program's file takes every free block."""
    with (net.nodes[relay].data / "other-file").open("ab") as file:
        for step in (16 << 20, 1 << 20, 4096):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)


def free_bytes(folder: Path) -> int:
    disk = os.statvfs(folder)
    return disk.f_bavail * disk.f_frsize


def fill_phone(folder: Path, leave: int) -> None:
    """Another application takes the rest of the disk."""
    with (folder / "photos").open("ab", buffering=0) as file, contextlib.suppress(OSError):
        file.write(bytes(max(0, free_bytes(folder) - leave)))
