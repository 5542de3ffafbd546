"""An authority node that cannot open its log for a moment at its start overwrites that sound log with an empty one.

One `open` fails with ENFILE. ENOMEM or a passing EIO take the same path. The log is not set aside, so nothing
brings it back, and the node from then on needs both others. If a zone is down meanwhile, the two nodes that run
stay without a leader however often they are restarted: nothing is delivered and no revocation commits, though no
disk lost a byte.

Promise: the authority serves while any two nodes are up. Only data that is "lost, damaged or old" needs both
others.

Cause: `storage::open` (crates/authority-node/src/storage.rs) takes every error but `Unsupported` and
`PermissionDenied` for damage, and `LogWriter::new` then replaces the file with what was read. The snapshot and a
restored backup are given up in the same way. It is the nodes' counterpart of custody-200.
"""

import time

import pytest

from harness.command import need, wait_for
from harness.machines import preload

HOST = r"""
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int open64(const char *path, int flags, int mode) {
    if (strstr(path, getenv("FILE")) && !unlink(getenv("FAIL_ONCE"))) return errno = ENFILE, -1;
    return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


@pytest.mark.bug("restore-220")
def test_two_nodes_serve_once_the_error_has_passed(deploy, control):
    """Control: the same error meets `members.toml`."""
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    net.nodes.kill("authority-west")
    fault = net.root / "fail-once"
    fault.touch()
    preload(net, "authority-north", HOST, FAIL_ONCE=str(fault), FILE="members.toml" if control else "data/log")
    net.nodes.restart("authority-north")
    need(wait_for(lambda: not fault.exists(), 20), "no call has failed")
    time.sleep(2)
    net.nodes.restart("authority-north")
    revoked = net.op("revoke", "--device", "ben", "--yes", "--timeout", "40s", must=False)
    assert revoked.code == 0, revoked
