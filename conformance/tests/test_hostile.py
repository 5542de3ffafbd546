"""What a device gains by breaking the protocol: nothing, and it costs the others nothing."""

import os
from dataclasses import replace

import device_pb2 as pb
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from client.formats import Header, Invalid, Position, Receipt, seal_body, sha256
from client.hostile import Thief, await_frame
from client.link import Link, now
from client.sealing import Sealer
from soak.cluster import dev_cluster, wait_for


def handed_after(cluster, name, moment):
    return [each for each in cluster.recorder.find("handed", device=name) if each["at"] > moment]


def await_full_window(thief):
    """A handshake, a Welcome and a small directory take less than this, so the rest is a bundle's."""
    wait_for("a bundle's first bytes", lambda: any(link.look() > 3000 for link in thief.stalled), patience=30)


def first_bundle(sender, recipient, key=None):
    """A proper envelope and body for the start of the edge."""
    sender.run_until(lambda: sender.identity.grant_to(recipient.name))
    me, grant, payload_key = sender.identity, sender.identity.grant_to(recipient.name), os.urandom(32)
    body, expires_at, card = seal_body(payload_key, b"x"), me.clock.for_dating() + 600_000, me.cards[grant.recipient]
    epochs = bytes([me.cards[me.id].key_epoch, card.key_epoch])
    header = Header(epochs, grant.grant, Position(7, 1, 1, 0), expires_at, expires_at, len(body), sha256(body))
    return Sealer(me.network, me.signing_key, card.sealing_key).seal(header, key or payload_key), body


def submit(cluster, device, envelope, body):
    """`stored`, a refusal's reason, or None if the relay ends the link."""
    with Thief(device, cluster.relays).raw_link(device.custodians[0]) as link:
        link.send(pb.FromDevice(submit=pb.Submit(envelopes=[pb.Ticketed(ticket=1, envelope=envelope)], body=body)))
        frame = await_frame(link, "answers")
        # A frame that only says `retry_now` or `is_behind` answers no ticket.
        while frame and not (frame.answers.stored or frame.answers.refused):
            frame = await_frame(link, "answers")
    return frame and ("stored" if frame.answers.stored else pb.Reason.Name(frame.answers.refused[0].reason))


@pytest.mark.parametrize("verb", ["revoke", "suspend"])
@pytest.mark.parametrize("subject", ["device", "edge"])
def test_a_thief_who_stalls_or_asks_every_relay_gets_nothing_after_the_commit(cluster, add, verb, subject):
    phone = add("python")
    sender = add("python", sends_to=[phone])
    orders = {sender.send([phone.name], os.urandom(12_000), urgent=number == 10) for number in range(20)}
    thief = Thief(phone, cluster.relays)
    thief.grab(patience=30)
    assert {each["id"] for each in handed_after(cluster, phone.name, 0)} == orders
    thief.stall()
    await_full_window(thief)

    cluster.restrict(verb, phone.name if subject == "device" else (sender.name, phone.name))
    committed = now()
    thief.read_on()
    thief.grab()
    assert handed_after(cluster, phone.name, committed) == []


def test_a_stalled_reader_that_is_not_revoked_shows_as_handed_later(cluster, add):
    """Shows that the tests of stalled readers can fail."""
    phone = add("python")
    sender = add("python", sends_to=[phone])
    thief = Thief(phone, cluster.relays)
    thief.stall()
    sender.send([phone.name], os.urandom(200_000))
    await_full_window(thief)
    moment = now()
    thief.read_on()
    assert handed_after(cluster, phone.name, moment)


def test_a_thief_who_stalls_gets_nothing_past_its_expiry(cluster, add):
    phone = add("python")
    sender = add("python", sends_to=[phone])
    thief = Thief(phone, cluster.relays)
    thief.stall()
    bundle = sender.send([phone.name], os.urandom(200_000), valid_s=6)
    (sent,) = cluster.recorder.find("sent", id=bundle)
    await_full_window(thief)
    wait_for("the expiry", lambda: now() > sent["expires_at"])
    thief.read_on()
    assert handed_after(cluster, phone.name, sent["expires_at"]) == []


def test_a_revoked_device_gets_signed_word_and_a_true_report(cluster, add):
    phone = add("python")
    sender = add("rust", sends_to=[phone])
    sender.send([phone.name], b"collected")
    phone.catch_up()
    phone.run_until(lambda: not sender.run("outbox", "--sync"))
    thief = Thief(phone, cluster.relays)
    sender.send([phone.name], b"taken without a receipt")
    thief.grab(patience=30)
    sender.send([phone.name], b"never taken")
    number = cluster.restrict("revoke", phone.name)

    phone.run_until(lambda: phone.is_revoked)
    cluster.report(number, phone.name)
    (report,) = cluster.recorder.find("reported", device=phone.name)
    assert report["acknowledged"] == 1
    assert report["never_handed"] <= 1
    assert report["maybe_handed"] + report["unknown"] + report["never_handed"] == 2


def test_a_card_is_no_use_without_its_key(cluster, add):
    phone = add("python")
    add("rust", sends_to=[phone]).send([phone.name], b"secret")
    phone.identity.signing_key = Ed25519PrivateKey.generate()
    Thief(phone, cluster.relays).grab()
    assert handed_after(cluster, phone.name, 0) == []


def test_a_lease_is_no_use_to_another_key(add):
    phone = add("python")
    link = Link(phone.custodians[0], phone.identity.signing_key, patience=30)
    link.send(phone.identity.hello_frame())
    welcome = await_frame(link, "welcome").welcome
    link.close()
    phone.identity.take_welcome(welcome, link.server_key)
    with pytest.raises(Invalid, match="another key"):
        phone.identity.take_welcome(welcome, os.urandom(32))


def test_nobody_but_the_recipient_can_acknowledge(cluster, add):
    recipient = add("rust")
    sender = add("python", sends_to=[recipient])
    outsider = add("python")
    sender.send([recipient.name], b"order")
    ((grant, edge),) = sender.outbox.edges.items()
    for forger in (sender, outsider):
        me = forger.identity
        receipt = Receipt(grant, edge.tip, serial=1, expires_at=0).sign(me.network, me.signing_key)
        for address in cluster.relays:
            for bad in (receipt, receipt[:50], b""):
                with Thief(forger, cluster.relays).raw_link(address) as link:
                    link.send(pb.FromDevice(acknowledge=pb.Acknowledgement(receipts=[bad])))
                    link.send(pb.FromDevice(ping=pb.Ping(token=1)))
                    if address in forger.custodians:
                        await_frame(link, "pong")
    assert recipient.receive()[0]["payload"] == b"order"


def test_bad_envelopes_are_not_stored_and_the_edge_carries_on(cluster, add):
    recipient = add("rust")
    sender, outsider = add("python", sends_to=[recipient]), add("python")
    envelope, body = first_bundle(sender, recipient)

    def changed(**fields):
        return replace(envelope, header=replace(envelope.header, **fields)).encode()

    year = envelope.header.expires_at + 365 * 86_400_000
    assert submit(cluster, outsider, envelope.encode(), body) != "stored"
    assert submit(cluster, sender, changed(expires_at=year, horizon=year), body) == "REASON_VALIDITY_TOO_LONG"
    assert submit(cluster, sender, changed(body_length=17 << 20), b"") == "REASON_PAYLOAD_TOO_LARGE"
    for bad, bad_body in [
        (envelope.encode()[:-1], body),
        (b"\4" + envelope.encode()[1:], body),
        (changed(file=bytes(16)), body),
        (envelope.encode(), body + b"!"),
        (changed(grant=os.urandom(16)), body),
        (changed(position=Position(7, 0, 0, 0)), body),
        (changed(position=Position(7, 1, 2, 0)), body),
    ]:
        assert submit(cluster, sender, bad, bad_body) != "stored", bad.hex()
    sender.send([recipient.name], b"good")
    assert [each.get("payload") for each in recipient.receive()] == [b"good", None]


@pytest.mark.parametrize("part", ["signature", "tag"])
def test_the_rust_library_drops_a_forgery_and_reports_what_does_not_open(cluster, add, part):
    recipient = add("rust")
    forger, bungler = add("python", sends_to=[recipient]), add("python", sends_to=[recipient])
    envelope, body = first_bundle(forger, recipient)
    changes = {
        "signature": {"opening": envelope.opening[:32] + bytes(64) + envelope.opening[96:]},
        "tag": {"tag": bytes(16)},
    }
    submit(cluster, forger, replace(envelope, **changes[part]).encode(), body)
    envelope, body = first_bundle(bungler, recipient, key=os.urandom(32))
    assert submit(cluster, bungler, envelope.encode(), body) == "stored"
    assert recipient.receive() == [
        {"event": "skipped", "from": bungler.name, "count": 1, "reason": "unopenable"},
        {"event": "caught_up"},
    ]


@pytest.mark.parametrize("kind", ["python", "rust"])
def test_a_header_that_comes_after_its_expired_prefix_is_not_told_again(cluster, add, kind):
    """Custodians shrink a prefix each in their own time, so an honest sender's headers can come in this order too."""
    recipient = add(kind)
    sender = add("python", sends_to=[recipient])
    me, (envelope, _) = sender.identity, first_bundle(sender, recipient)
    past, key, counts = me.clock.earliest() - 5000, me.cards[me.grants[envelope.header.grant].recipient].sealing_key, []
    for seq in (3, 1, 2):
        position = Position(run=seq, seq=seq, first=seq, parent=seq - 1)
        header = replace(envelope.header, position=position, expires_at=past, horizon=past)
        shrunk = Sealer(me.network, me.signing_key, key).seal(header, os.urandom(32)).shrunk()
        assert submit(cluster, sender, shrunk.encode(), b"") == "stored"
        if kind == "rust":
            counts += [each["count"] for each in recipient.receive()[:-1]]
        else:
            recipient.catch_up()
            counts = [each["count"] for each in cluster.recorder.find("skipped", device=recipient.name)]
    assert sum(counts) == 3, counts


def test_a_frame_over_the_limit_costs_only_its_link(cluster, add):
    phone = add("python")
    with Thief(phone, cluster.relays).raw_link(phone.custodians[0]) as link:
        link.send_bytes(bytes(512 * 1024 + 1))
        link.send(pb.FromDevice(ping=pb.Ping(token=1)))
        assert await_frame(link, "pong") is None
    phone.catch_up()


def test_an_order_to_the_whole_fleet_reaches_both_kinds_of_phone_and_none_that_is_revoked(tmp_path):
    with dev_cluster(tmp_path) as cluster:
        desk, rust = cluster.rust_device("desk", "staff"), cluster.rust_device("rust", "one")
        honest, stolen = cluster.python_device("honest", "two"), cluster.python_device("stolen", "three")
        cluster.run("mission", "set", "everyone", "--members", "all", "--talk", "announce")
        cluster.run("mission", "join", "everyone", desk.name, "--lead")
        wait_for("the members", lambda: len(desk.run("contacts")) == 3)
        thief, order = Thief(stolen, cluster.relays), os.urandom(200_000)
        thief.stall()
        (tmp_path / "order").write_bytes(order)
        (sent,) = desk.run("send", "--mission", "everyone", "--urgent", "--file", tmp_path / "order")
        await_full_window(thief)

        cluster.restrict("revoke", stolen.name)
        committed = now()
        thief.read_on()
        thief.grab()
        assert handed_after(cluster, stolen.name, committed) == []
        honest.catch_up()
        assert [bundle.payload for bundle in honest.inbox.bundles] == [order] == [rust.receive()[0]["payload"]]
        honest.run_until(lambda: desk.run("deliveries", sent["id"])[0]["states"].get("delivered") == 2)
        assert [each["to"] for each in desk.run("deliveries", sent["id"], "--missing")] == [stolen.name]
