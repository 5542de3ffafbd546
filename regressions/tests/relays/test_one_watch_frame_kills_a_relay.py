"""One enrolled phone sends 5,000 tiny bundles to an honest phone, each as the first of a run, and then one `Watch`
that names that edge 25,000 times (450 KB). The relay's only thread works on that frame until its dead-man timer
kills it. One frame at each custodian takes all three down, and it can be repeated for as long as the receipts are
kept.

Promise: "Load does not cost a relay its lease", "No sender can stop another's bundles" (docs/promises.md), and the
allowance of looks in docs/limits.md.

Cause: `Accepting::watch` (crates/relay/src/accept/watch.rs) goes through all of an edge's receipts for each time
that the frame names it (`cut_after`, and `runs_in` in `watch_for`), in one turn. The device is charged only
afterwards.
"""

import contextlib
import os
import time

import pytest

import device_pb2 as pb
from client.formats import Header, Position, seal_body, sha256
from client.link import Link
from client.sealing import Sealer
from harness.command import need
from harness.library import bundles, faulty_phone, load, seconds

RUNS = 5000


@pytest.mark.bug("custody-220")
def test_one_watch_frame_kills_a_relay(net, control):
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
    for run in range(1, RUNS + 1):
        body = seal_body(key := os.urandom(32), b"x")
        header = Header(epochs, grant.grant, Position(run, 1, 1, 0), now + 3_600_000, 0, len(body), sha256(body), now)
        item = pb.Ticketed(ticket=run, envelope=sealer.seal(header, key).encode())
        links[0].send(pb.FromDevice(submit=pb.Submit(envelopes=[item], body=body)))
    stored = 0
    while stored < RUNS and (frame := links[0].receive(20)):
        stored += len(frame.answers.stored)
    ana = load(net, "ana")
    ana.sync(seconds(60))
    need(len(bundles(ana)) == stored > RUNS / 2, f"{stored} were stored")
    time.sleep(8)

    def stalls():
        return {name: net.nodes.log(name).read_text().count("the checkpoint is fresh") for name in net.nodes.relays}

    before = stalls()
    for link in links:
        link.send(pb.FromDevice(watch=pb.Watch(grants=[grant.grant] * (1 if control else 25_000), receipts_max=1)))
        with contextlib.suppress(OSError):
            while link.receive(0.2):
                pass
    sent = net.send("hq", "ana", "fall back", "--timeout", "5s", must=False)
    time.sleep(8)
    assert sent.code == 0 and stalls() == before, f"leases begun: {before}, then {stalls()}; hq's send: {sent}"
