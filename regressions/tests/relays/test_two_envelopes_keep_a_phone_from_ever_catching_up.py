"""A faulty sender submits two authentic envelopes: number 2 of one run, and a marked number 5 that starts another.
Neither has its predecessor. Until their horizon, up to 31 days, the honest recipient never hears *caught up*: each
`recv` waits out its timeout, and ends with `not_whole`, which blames relays that are whole. Other senders' mail
still comes. Nothing names the sender.

Promise: a faulty client holds up only its own edge, and *delayed* says why (P7).

Cause: the marked gap counted as lost, but `follows_loss` (crates/device-core/src/inbox/gaps/mod.rs) waits for the
lower gap, which is confirmed as never accepted and so never closes. Any such loss made every verdict `NotWhole`.
"""

import contextlib
import os

import pytest

import device_pb2 as pb
from client.formats import Header, Position, seal_body, sha256
from client.hostile import await_frame
from client.link import Link
from client.sealing import Sealer
from harness.command import need
from harness.library import faulty_phone


@pytest.mark.bug("custody-225")
def test_two_envelopes_keep_a_phone_from_ever_catching_up(net, control):
    net.pair("ana", "hq")
    invite = net.invite("odd")
    net.grant("odd", "hq")
    odd = faulty_phone(invite)
    me = odd.identity
    odd.run_until(lambda: me.grant_to("hq"))
    grant, now = me.grant_to("hq"), me.clock.for_dating()
    card, until = me.cards[grant.recipient], now + 30 * 86_400_000
    sealer, epochs = (
        Sealer(me.network, me.signing_key, card.sealing_key),
        bytes([me.cards[me.id].key_epoch, card.key_epoch]),
    )
    with contextlib.closing(Link(odd.custodians[0], me.signing_key)) as link:
        link.send(me.hello_frame())
        for place in [Position(7, 5, 5, 6)] + ([] if control else [Position(1, 2, 1, 0)]):
            body = seal_body(key := os.urandom(32), b"x")
            header = Header(
                epochs, grant.grant, place, until, until, len(body), sha256(body), now, is_marked=place.seq == 5
            )
            item = pb.Ticketed(ticket=place.seq, envelope=sealer.seal(header, key).encode())
            link.send(pb.FromDevice(submit=pb.Submit(envelopes=[item], body=body)))
            need(await_frame(link, "answers").answers.stored, "not stored")
    net.send("ana", "hq", "report")
    heard = [net.recv("hq", "8s") for _ in range(2)]
    assert heard[-1].code == 0, f"{heard}; status: {net.problems()}"
    assert control or [(it["from"], it["reason"]) for it in heard[-1].of("held")] == [("odd", "bundle_missing")]
