"""A faulty sender queues 8,000 one-byte bundles (2.5 MB) whose numbers are two million apart, and leaves. When the
honest recipient collects, each custodian in turn spends so long in one turn that its timer kills it, and an urgent
order from another sender takes 20 s or more. The control has numbers that are 2 apart.

Promise: "Load does not cost a relay its lease", "No sender can stop another's bundles" (docs/promises.md).

Cause: past 1,024 ranges, each handover fills in 31,250 words of a map (`Numbers::note_gap`,
crates/relay/src/evidence/numbers.rs), and `Stream::pump` makes hundreds of handovers in one turn. The steps are
then charged to the recipient, which has to rest.
"""

import contextlib
import os
import time

import pytest

import device_pb2 as pb
from client.formats import Header, Position, seal_body, sha256
from client.link import Link
from client.sealing import Sealer
from harness.command import need, wait_for
from harness.library import HOUR, bundles, faulty_phone, load

COUNT = 8000


def collect_sparse_numbers(net, control):
    """Gives whether every relay kept its lease, and how long each of five orders took meanwhile."""
    net.pair("hq", "ana")
    invite = net.invite("odd")
    net.grant("odd", "ana")
    odd = faulty_phone(invite)
    me = odd.identity
    odd.run_until(lambda: me.grant_to("ana"))
    odd.hang_up()
    grant, now = me.grant_to("ana"), me.clock.for_dating()
    card = me.cards[grant.recipient]
    sealer, epochs = (
        Sealer(me.network, me.signing_key, card.sealing_key),
        bytes([me.cards[me.id].key_epoch, card.key_epoch]),
    )
    links = [net.cleanups.enter_context(contextlib.closing(Link(it, me.signing_key))) for it in odd.custodians]
    for link in links:
        link.send(me.hello_frame())
    for n in range(1, COUNT + 1):
        body = seal_body(key := os.urandom(32), b"x")
        header = Header(
            epochs,
            grant.grant,
            Position(1, n * (2 if control else 2_000_000), 1, 0),
            now + 3_600_000,
            now + 3_600_000,
            len(body),
            sha256(body),
            now,
        )
        item = pb.Ticketed(ticket=n, envelope=sealer.seal(header, key).encode())
        links[0].send(pb.FromDevice(submit=pb.Submit(envelopes=[item], body=body)))
    stored = 0
    while stored < COUNT and (frame := links[0].receive(20)):
        stored += len(frame.answers.stored)
    need(stored == COUNT, f"{stored} were stored")

    def leases():
        return {name: net.nodes.log(name).read_text().count("the checkpoint is fresh") for name in net.nodes.relays}

    before, ana, hq, waits = leases(), load(net, "ana"), load(net, "hq"), []
    ana.follow()
    hq.follow()
    for _ in range(5):
        time.sleep(1)
        began = time.monotonic()
        hq.send(["ana"], b"halt", HOUR, urgent=True)
        wait_for(lambda: bundles(ana), 30, 0.05)
        waits.append(round(time.monotonic() - began, 1))
    return leases() == before, waits


@pytest.mark.bug("custody-221")
def test_sparse_numbers_cost_no_relay_its_lease(net, control):
    have_kept_leases, waits = collect_sparse_numbers(net, control)
    assert have_kept_leases
    assert max(waits) < 30, "an order has not come"


@pytest.mark.bug("custody-229")
def test_nor_do_they_hold_other_senders_orders_up(net, control):
    _, waits = collect_sparse_numbers(net, control)
    print("waits", waits)
    assert max(waits) < 5
