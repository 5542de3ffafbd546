"""One enrolled phone sends `Rewind` frames, and reads nothing. The relay keeps a place in a queue for each, without a
limit, so its memory grows by about as much as the phone uploads, until the host ends it. The scene stops at 300
MiB. The control sends `Collect`s.

Promise: devices may be hostile (docs/promises.md), and a device that asks for too much waits (docs/limits.md).

Cause: each Rewind appends its sender's card to the session's unsent papers (`repeat_card`,
crates/relay/src/deliver/directory_sync.rs). Those are sent only while the link's backlog is short, so the backlog
never gets long enough for the link to be no longer read.
"""

import contextlib
import subprocess
import time

import pytest

import device_pb2 as pb
from client.link import Link, framed
from harness.library import faulty_phone


@pytest.mark.bug("custody-224")
def test_unread_rewinds_fill_a_relays_memory(net, control):
    net.add("hq")
    invite = net.invite("odd")
    net.grant("hq", "odd")
    odd = faulty_phone(invite)
    odd.run_until(lambda: odd.identity.grants)
    (grant,), address = odd.identity.grants, odd.custodians[0]

    def resident_mib():
        session = str(net.nodes[net.nodes.at(address)].process.pid)
        return max(map(int, subprocess.check_output(["ps", "-o", "rss=", "-s", session]).split())) >> 10

    frame = pb.FromDevice(collect=pb.Collect(request=1)) if control else pb.FromDevice(rewind=pb.Rewind(grant=grant))
    before, until = resident_mib(), time.monotonic() + 25
    with contextlib.closing(Link(address, odd.identity.signing_key)) as link:
        link.send(odd.identity.hello_frame())
        while (grown := resident_mib() - before) < 300 and time.monotonic() < until:
            for _ in range(100):
                link.confirm(b"" if link._session.outgoing else framed(frame) * 10_000)
                time.sleep(0.001)
    assert grown < 128, f"the relay has grown by {grown} MiB"
