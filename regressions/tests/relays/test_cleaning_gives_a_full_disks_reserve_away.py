"""On a full disk, one phone that collects makes the relay give its reserve away. After a restart it saves nothing.

Promise (docs/promises.md): a relay with a full disk goes on releasing and revoking.

Cause: on a full disk, each segment that is 5% dead is swept into the reserve at once (crates/store/src/clean.rs),
as if its file then became a spare. But a run's last file is short, and all of a trickle's runs are such. A short
file is not recycled but removed (`reusable`, crates/store/src/space.rs), and whoever filled the disk takes its
space. The sweeps go on until no spare is left (clean.rs). The next segment then has no file, and no commit is made
any more. That is at the next start, or when the open segment is full or an hour old (crates/store/src/commit.rs).

A runaway log keeps the three disks full. Of two phones that were away, one collects. The relays are then restarted
twice, in turn. By the code, two hours would do the same. The scene takes 4 minutes. Control: she does not collect.
"""

import os
import threading
import time

import pytest

from harness.command import need, wait_for
from harness.deployment import RELAYS
from harness.disks import deploy_on_ext4, fill
from harness.library import send_all, sender_and_phones
from harness.segments import runs


@pytest.mark.bug("custody-201")
@pytest.mark.heavy
def test_revocations_and_deliveries_go_on(deploy, control):
    net = deploy_on_ext4(deploy, 512, partitions=8)
    hq = sender_and_phones(net, ["ana", "ben", "away", "stolen"])
    send_all(hq, [(["ben"], b"order")])
    for count in range(1, 5):
        send_all(hq, [([name], os.urandom(10_000)) for name in (["ana"] + ["away"] * 9) * 70])
        need(wait_for(lambda count=count: all(len(runs(net, it)) >= count for it in RELAYS), 90), "nothing is sorted")
    hq.close()

    def spares():
        return [len(list(net.nodes[relay].data.glob("*.spare"))) for relay in RELAYS]

    time.sleep(10)
    need(wait_for(lambda: max(spares()) <= 2, 60), spares())
    is_over = threading.Event()

    def write_logs():
        while not is_over.wait(0.02):
            for relay in RELAYS:
                fill(net, relay)

    logs = threading.Thread(target=write_logs)
    logs.start()
    net.cleanups.callback(lambda: (is_over.set(), logs.join()))
    time.sleep(1)
    if not control:
        need(len(net.recv("ana").bundles) == 280, "she has not collected")
    # At the first start a relay learns that it can make no more files, and at the second it needs one.
    for relay in RELAYS * 2:
        net.nodes.restart(relay)
        time.sleep(3)
    revocation = net.op("revoke", "--device", "stolen", "--yes", "--timeout", "30s", must=False)
    outcome = {"revoke": revocation.code, "mail": net.recv("ben", "15s").texts}
    assert outcome == {"revoke": 0, "mail": ["order"]}, f"{revocation} {net.advice()}"
