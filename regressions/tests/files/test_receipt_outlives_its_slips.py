"""A phone reads a bundle and leaves its file for later, while two zones cannot save the file's slip. Its backup is then
told that the bundle was collected, is *caught up*, and never asks for the file.

Promise (docs/device-library.md): "A standby or a restored phone gets the files that had not been collected".

Cause: the bundle's receipt did not wait for its slips (crates/device-core/src/inbox/files/mod.rs), and a full relay
kept a slip only in memory (crates/relay/src/custody/notes.rs).
"""

import time

import pytest

from harness.command import CURRENT, need, released, wait_for
from harness.deployment import RELAYS
from harness.files import attach, make_file

PHONES = pytest.mark.parametrize("phones", ["current", "0.6.0"])


def pair_with_backup(net, phones, **options):
    net.nodes.program = CURRENT if phones == "current" else released(phones)
    net.pair("ana", "ben", **options)
    net.recv("ben")
    net.copy("ben", "backup")
    return attach(net, "ana", "ben", make_file(net))


def files_of_backup(net, timeout):
    return net.dev("backup", "recv", "--follow", "--save", net.root / "saved", "--timeout", timeout, must=False)


@PHONES
@pytest.mark.bug("file-570")
def test_a_backup_gets_the_file_after_full_relays_have_restarted(deploy, control, phones):
    """Control: the relays are not full."""
    net = deploy(partitions=8, disks=dict.fromkeys(RELAYS, 160))
    sent = pair_with_backup(net, phones)
    if not control:
        edges = net.crowd(10_000, 18)
        for relay in RELAYS:
            net.fill_disk(relay)
        rows = (f"{a},{b},10d" for a, b in edges)
        net.op("grant", "import", net.sheet("edges.csv", "from,to,valid_for", *rows), "--timeout", "40s", must=False)
        need(wait_for(lambda: all(net.relay(it)["disk_full"] for it in RELAYS), 40), net.advice()[:900])
    need(net.recv("ben").texts == ["map.bin"], "the text did not come")

    def is_signed_for():
        net.dev("ana", "recv", must=False)
        return net.dev("ana", "deliveries", sent.last["id"]).last["states"] == {"delivered": 1}

    assert wait_for(is_signed_for, 10), "a full disk does not drain"
    time.sleep(1)
    net.nodes.stop(*RELAYS)
    net.nodes.start(*RELAYS, program=CURRENT)
    for relay in RELAYS:
        (net.nodes[relay].data / "other-file").unlink(missing_ok=True)
    net.becomes_well(60)
    got = files_of_backup(net, "10s")
    assert got.of("file"), got


@PHONES
@pytest.mark.bug("file-570")
def test_a_backup_gets_the_file_of_a_bundle_that_was_read_at_a_lone_relay(deploy, control, phones):
    """That relay is away when the other two can answer the backup's search. Control: it stays."""
    net = deploy(partitions=8)
    pair_with_backup(net, phones, zone="north")
    time.sleep(2)
    net.nodes.stop(*RELAYS[1:])
    need(net.recv("ben", "15s").texts == ["map.bin"], "the text did not come")
    net.recv("backup", "4s")
    if not control:
        net.nodes.stop(RELAYS[0])
    net.nodes.start(*RELAYS[1:], program=CURRENT)
    first = files_of_backup(net, "25s")
    if not control:
        net.nodes.start(RELAYS[0], program=CURRENT)
    net.settle()
    got = files_of_backup(net, "10s")
    assert first.of("file") + got.of("file"), got
