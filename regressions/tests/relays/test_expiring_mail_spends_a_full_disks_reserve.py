"""Mail that expires on a full disk uses up the relay's reserve. No revocation commits from then on.

Promise (docs/promises.md): a relay with a full disk goes on releasing and revoking.

Cause: for each expired bundle behind one that lasts longer, the relay appends the header anew, and never asks
whether there is room (`shrink`, crates/relay/src/custody/mail/expiry.rs; `Redating::step` does ask). What that
frees lies scattered, and a segment that is under 5% dead is not cleaned (crates/store/src/clean.rs). So the headers
fill the 24 MiB of reserve, and then nothing becomes durable any more. The larger the store, the less it takes: in
one of 20 GB, a few thousandths of the mail.

100 phones are away. Each has 8 MB of lasting mail, and 1,300 short orders that expire. The scene takes 5 minutes
and 3 GB. Control: the short orders last too.
"""

import os
import time

import pytest

from harness.command import need, sleep_until, wait_for
from harness.deployment import RELAYS
from harness.disks import deploy_on_ext4, fill
from harness.library import HOUR, seconds, send_all, sender_and_phones

PHONES = [f"p{n}" for n in range(100)]


@pytest.mark.bug("custody-201")
@pytest.mark.heavy
def test_revocations_and_deliveries_go_on(deploy, control):
    net = deploy_on_ext4(deploy, 4096, partitions=8)
    hq = sender_and_phones(net, ["ana", "stolen", *PHONES])
    send_all(hq, [(["ana"], b"order")])
    expiry = time.time() + 200
    for _ in range(50):
        life = HOUR if control else seconds(int(expiry - time.time()))
        lasting = [([name], os.urandom(16_000)) for name in PHONES * 10]
        send_all(hq, [*lasting, *((PHONES, os.urandom(40), life) for _ in range(26))])
    hq.close()

    def spares():
        return [len(list(net.nodes[relay].data.glob("*.spare"))) for relay in RELAYS]

    # After a flood, a relay keeps further files for a while.
    need(wait_for(lambda: max(spares()) <= 2 and time.time() > expiry - 15, expiry - 3 - time.time()), spares())
    for relay in RELAYS:
        fill(net, relay)
    sleep_until(expiry + 25)
    print(spares(), net.advice())
    revocation = net.op("revoke", "--device", "stolen", "--yes", "--timeout", "60s", must=False)
    outcome = {"revoke": revocation.code, "mail": net.recv("ana", "20s").texts}
    assert outcome == {"revoke": 0, "mail": ["order"]}, f"{revocation} {net.advice()}"
