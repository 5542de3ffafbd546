"""The client's rules for parcels that only a restored sender brings about, and the published vectors."""

import json
import os
from pathlib import Path

import device_pb2 as pb
import pytest

from client.formats import EXPIRED, Header, Position, Skip, seal_body, sha256
from client.inbox import Inbox
from client.sealing import Sealer
from client.vectors import vectors


def test_the_published_vectors_are_this_clients():
    assert json.loads((Path(__file__).parents[2] / "docs/vectors.json").read_text()) == vectors()


@pytest.fixture
def edge(cluster, add):
    """An inbox, and a maker of parcels for it."""
    recipient = add("python")
    sender = add("python", sends_to=[recipient])
    sender.run_until(lambda: sender.identity.grant_to(recipient.name))
    me, grant, key = sender.identity, sender.identity.grant_to(recipient.name), os.urandom(32)
    recipient.run_until(lambda: grant.grant in recipient.identity.grants and me.id in recipient.identity.cards)
    sealer = Sealer(me.network, me.signing_key, me.cards[grant.recipient].sealing_key)

    def parcel(payload, run, seq, turn=0, valid_ms=600_000):
        payload_key, now = sha256(key + payload), me.clock.for_dating()
        body, position = seal_body(payload_key, payload), Position(run, seq, 1, 0)
        header = Header(bytes(2), grant.grant, position, now + valid_ms, now + 600_000, len(body), sha256(body))
        return pb.Parcel(envelope=sealer.seal(header, payload_key).encode(), body=body, turn=turn)

    return Inbox(recipient.identity, cluster.recorder), parcel


def serve(inbox, parcels, has_rewound):
    for parcel in parcels:
        inbox.take_parcel(parcel)
    return [bundle.payload for bundle in inbox.bundles], bool(inbox.take_gaps(has_rewound))


def test_a_gap_holds_up_a_later_branch_until_it_closes(edge):
    inbox, parcel = edge
    first, second, other = parcel(b"1", 7, 1, turn=1), parcel(b"2", 7, 2, turn=2), parcel(b"3", 8, 1, turn=3)
    assert serve(inbox, [second, other], False) == ([], True)
    assert serve(inbox, [first, second, other], True) == ([b"1", b"2", b"3"], False)


def test_a_gap_that_outlasts_a_rewind_lets_the_later_branch_go(edge):
    inbox, parcel = edge
    waiting = [parcel(b"2", 7, 2, turn=2), parcel(b"3", 8, 1, turn=3)]
    assert [serve(inbox, waiting, again) for again in (False, True, True)] == [([], True), ([], True), ([b"3"], False)]


def test_a_bundle_that_a_notice_named_as_expired_does_not_come_on_another_branch(edge):
    inbox, parcel = edge
    assert serve(inbox, [parcel(b"1", 7, 1, valid_ms=-5000), parcel(b"1", 8, 1)], False) == ([], False)
    (record,) = inbox.edges.values()
    assert record.skips[8] == [Skip(1, 1, EXPIRED)]
