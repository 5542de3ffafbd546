"""What keeps a scene's process apart from the machine and from the other scenes."""

import ctypes
import os
import subprocess
from pathlib import Path

# From linux/sched.h.
NEW_CLOCKS, NEW_MOUNTS, NEW_IPC, NEW_PIDS, NEW_NETWORK = 0x80, 0x2_0000, 0x800_0000, 0x2000_0000, 0x4000_0000


def call(function: str, *arguments: int) -> None:
    """Python has `os.unshare` and `os.setns` only from 3.12."""
    if getattr(ctypes.CDLL(None, use_errno=True), function)(*arguments):
        raise OSError(ctypes.get_errno(), f"{function} failed: scenes need root, for namespaces of their own")


def isolate() -> None:
    """Returns in a new process, with its own network, mounts and process ids."""
    call("unshare", NEW_MOUNTS | NEW_IPC | NEW_PIDS | NEW_NETWORK)
    # Linux may share the cores out among sessions first, and all scenes together would get one node's share.
    os.setsid()
    # The first child is the namespace's init. It reaps orphans, and all that is left ends with it.
    go_on_as_a_child()
    go_on_as_a_child()
    steps = """
        mount --make-rprivate /
        mount -t proc proc /proc
        mount -t tmpfs memory /dev/shm
        mount -t tmpfs memory "$RUNTIME_DIRECTORY"
        ip link set lo up
    """
    subprocess.run(["sh", "-ec", steps], check=True)


def go_on_as_a_child() -> None:
    """The parent waits, and exits as the child did."""
    if child := os.fork():
        while (ended := os.wait())[0] != child:
            pass
        code = os.waitstatus_to_exitcode(ended[1])
        os._exit(code if code >= 0 else 128 - code)


def shift_uptimes(seconds: dict[str, float]) -> None:
    """Moves the clocks `monotonic` and `boottime`, for this process and its new children. It must have one thread."""
    offsets = Path("/proc/self/timens_offsets")
    before = {
        name: int(whole) * 10**9 + int(part) for name, whole, part in map(str.split, offsets.read_text().splitlines())
    }
    call("unshare", NEW_CLOCKS)
    after = {name: divmod(before[name] + round(by * 1e9), 10**9) for name, by in seconds.items()}
    offsets.write_text("".join(f"{name} {whole} {part}\n" for name, (whole, part) in after.items()))
    with Path("/proc/self/ns/time_for_children").open() as namespace:
        call("setns", namespace.fileno(), NEW_CLOCKS)
