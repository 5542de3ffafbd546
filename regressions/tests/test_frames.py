"""Frames that outgrow their reader, and headers and receipts from a faulty phone."""

import multiprocessing
import os
import shutil
import time

import postern
import pytest

import device_pb2 as pb
from client.dialling import dial
from client.formats import Header, Position, Receipt, Skip, seal_body, sha256
from client.sealing import Sealer
from harness.command import CURRENT, need, released, wait_for
from harness.library import HOUR, accepted, faulty_phone, seconds
from harness.network import side_by_side

bug, open_bug, heavy = pytest.mark.bug, pytest.mark.open_bug, pytest.mark.heavy


def flows(net, text):
    net.send("ana", "ben", text, "--timeout", "10s", must=False)
    return text in net.recv("ben", "10s").texts


def sign_many_receipts(phone, skips):
    """1,000 on each incoming edge, all within the stated limits."""
    me, first = phone.identity, 1 << 44
    skipped = tuple(Skip(first + 2 * n, first + 2 * n, 1) for n in range(skips))
    end = me.clock.earliest() + 86_400_000
    receipts = [
        Receipt(grant.grant, Position(run, first + 200, first, 1), 1, end, skipped).sign(me.network, me.signing_key)
        for grant in me.grants.values()
        for run in range(2, 1002)
    ]
    phone.hang_up()
    links = [dial(me, address, 1, use_noise=False) for address in phone.custodians]
    # A relay takes 4,096 such receipts at once, and then 100 a second.
    shares = [200] * 20
    while receipts:
        share = shares.pop() if shares else 90
        for link in links:
            link.send(pb.FromDevice(acknowledge=pb.Acknowledgement(receipts=receipts[:share])))
            del receipts[:share]
            link.send(pb.FromDevice(ping=pb.Ping(token=1)))
            while not link.receive(10).HasField("pong"):
                pass
        time.sleep(0.05 if shares else 1)
    for link in links:
        link.close()


@heavy
@bug("custody-1")
@pytest.mark.parametrize("edges", [22, 42], ids=["over-an-entry", "over-a-frame"])
def test_revoking_a_phone_with_many_receipts_stops_nobody_else(net, control, edges):
    net.pair("ana", "ben")
    invites = net.import_devices("stolen,dam", *(f"mate{n},dam" for n in range(edges)))
    net.grant_all([(f"mate{n}", "stolen") for n in range(edges)])
    sign_many_receipts(faulty_phone(invites["stolen"]), skips=0 if control else 64)
    need(flows(net, "before"), "no service beforehand")
    need(net.op("revoke", "--device", "stolen", "--yes", must=False).code in (0, 3), "the revocation was refused")
    time.sleep(15)
    assert flows(net, "after")
    net.add("late")
    net.grant("ana", "late")
    assert net.op("revocation", "report", 1).last["devices"][0]["vouched"]


@heavy
@bug("custody-1")
@pytest.mark.parametrize("edges", [22, 42], ids=["over-an-entry", "over-a-frame"])
def test_a_network_that_a_testimony_has_stopped_recovers_when_it_is_upgraded(deploy, control, edges):
    net = deploy(released("0.3.0"))
    net.pair("ana", "ben")
    invites = net.import_devices("stolen,dam", *(f"mate{n},dam" for n in range(edges)))
    net.grant_all([(f"mate{n}", "stolen") for n in range(edges)])
    sign_many_receipts(faulty_phone(invites["stolen"]), skips=0 if control else 64)
    net.op("revoke", "--device", "stolen", "--yes", must=False)
    time.sleep(20)
    # A testimony that is over a frame only breaks the relays' feeds.
    need(control or edges > 22 or not flows(net, "stuck"), "the network has not stopped")
    for name in net.nodes.relays:
        net.nodes.stop(name)
        net.nodes.start(name, program=CURRENT)
    net.upgrade([])
    assert wait_for(lambda: flows(net, "after"), 90)
    net.add("late")
    net.grant("ana", "late")
    is_vouched = wait_for(lambda: net.op("revocation", "report", 1).last["devices"][0]["vouched"], 60)
    # One that never left the relays is lost when they restart, and the report must say so.
    assert bool(is_vouched) == (control or edges == 22)


@heavy
@bug("custody-1")
def test_revoking_a_mission_of_900_stops_nobody_else(net, control):
    members = [f"p{n}" for n in range(900)]
    net.pair("ana", "ben")
    net.join(net.import_devices(*(f"{name},big" for name in members)))
    net.op("mission", "set", "big", "--talk", "all", "--yes", "--timeout", "300s")
    net.settle(120)
    senders = members[:20] if control else members
    side_by_side(lambda name: net.order(name, "big", "here", "--timeout", "60s", must=False).code, senders)

    def collect(name):
        net.recv(name, "60s")
        shutil.rmtree(net.home(name))

    side_by_side(collect, members)
    need(flows(net, "before"), "no service beforehand")
    need(net.op("revoke", "--mission", "big", "--yes", must=False).code in (0, 3), "the revocation was refused")
    # Custodians take about 20 s to gather what they have to say.
    time.sleep(50)
    assert any(flows(net, f"after {n}") for n in range(3))


@bug("custody-2")
def test_devices_that_share_1200_missions_connect(net, control):
    net.sync("device,mission", *(f"hq{n},m{m}" for n in range(30) for m in range(600 if control else 1200)))
    net.join({name: invite for name, invite in net.invites().items() if name in ("hq0", "hq1")})
    net.op("mission", "set", "m0", "--talk", "all")
    net.send("hq0", "hq1", "hello", "--timeout", "15s", must=False)
    assert net.recv("hq1", "15s").texts == ["hello"]


def report_in(home, invite):
    phone = postern.Device.join(str(home), invite, seconds(120))
    accepted(phone, phone.send(["hq"], b"report", 12 * HOUR))
    phone.close()
    shutil.rmtree(home)


def report_all(folder, invites):
    side_by_side(lambda name: report_in(folder / name, invites[name]), invites, 4)


@heavy
@bug("custody-2")
def test_a_server_with_22500_held_edges_is_caught_up(net, control):
    net.pair("free", "hq")
    names = [f"p{n}" for n in range(22_500)]
    invites = net.import_devices(*(f"{name},field" for name in names))
    net.grant_all([(name, "hq") for name in names])
    net.mount(net.root / "phones", 1024)
    shares = [{name: invites[name] for name in names[start::6]} for start in range(6)]
    workers = [multiprocessing.Process(target=report_all, args=(net.root / "phones", share)) for share in shares]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    need(not any(worker.exitcode for worker in workers), "some phones did not report")
    held = names[:21_000] if control else names
    net.op("suspend", "--file", net.sheet("held.csv", "device", *held), "--yes", "--timeout", "120s")
    net.send("free", "hq", "hello")
    got = net.recv("hq", "40s")
    assert (got.code, len(got.of("held"))) == (0, len(held))


def faulty_sender(net, to):
    invite = net.invite("odd")
    net.grant("odd", to)
    odd = faulty_phone(invite)
    odd.run_until(lambda: odd.identity.grant_to(to))
    return odd


# Run, number, the run's first number, its parent, and whether the ancestors are still valid.
PLACES = [
    (19, 3, 1, 0, 0), (5, 6, 5, 13, 0), (4, 5, 5, 27, 0), (11, 5, 5, 30, 0), (9, 1, 1, 0, 0), (5, 6, 5, 11, 1),
    (18, 3, 2, 29, 1), (17, 7, 5, 20, 0), (21, 5, 5, 26, 0), (18, 2, 2, 26, 1), (9, 4, 1, 0, 0), (5, 8, 5, 23, 0),
    (22, 4, 3, 21, 0), (10, 4, 2, 6, 0), (21, 9, 8, 14, 0), (19, 3, 3, 9, 1), (10, 4, 2, 5, 1), (3, 1, 1, 0, 1),
    (6, 4, 2, 16, 0), (20, 8, 8, 29, 1), (10, 8, 8, 3, 1), (17, 4, 3, 2, 0), (16, 6, 3, 2, 0), (11, 4, 3, 7, 0),
    (23, 3, 1, 0, 1), (25, 8, 8, 1, 0), (12, 8, 8, 20, 0), (20, 5, 5, 27, 0), (2, 1, 1, 0, 0), (15, 2, 2, 27, 1),
    (8, 1, 1, 0, 0), (10, 6, 5, 16, 0), (24, 1, 1, 0, 0), (3, 5, 5, 20, 0), (18, 4, 1, 0, 0), (18, 7, 5, 1, 1),
]  # fmt: skip


@bug("custody-14")
def test_a_run_with_several_starts_does_not_bar_caught_up(net, control):
    net.add("hq")
    odd = faulty_sender(net, "hq")
    odd.hang_up()
    me, starts = odd.identity, {}
    grant, link = me.grant_to("hq"), dial(me, odd.custodians[0], use_noise=False)
    for run, seq, first, parent, is_valid in PLACES:
        if starts.setdefault(run, (first, parent)) != (first, parent) and control:
            continue
        key, now = os.urandom(32), me.clock.earliest()
        body, place, end = seal_body(key, b"x"), Position(run, seq, first, parent), now + 3_600_000
        header = Header(bytes(2), grant.grant, place, end, end * is_valid, len(body), sha256(body), now)
        envelope = Sealer(me.network, me.signing_key, me.cards[grant.recipient].sealing_key).seal(header, key)
        ticketed = pb.Ticketed(ticket=1, envelope=envelope.encode())
        link.send(pb.FromDevice(submit=pb.Submit(envelopes=[ticketed], body=body)))
        while not link.receive(10).HasField("answers"):
            pass
        time.sleep(0.005)
    link.close()
    assert [net.recv("hq", "8s").code for _ in range(3)][-1] == 0


@bug("custody-14")
def test_a_bundle_dated_in_the_future_spoils_no_report(net, control):
    net.pair("hq", "ben")
    odd = faulty_sender(net, "ben")
    clock, true = odd.identity.clock, odd.identity.clock.earliest
    clock.earliest = lambda: true() + (0 if control else 20 * 365 * 86_400_000)
    odd.outbox.queue(["ben"], b"hello", 3600)
    clock.earliest = true
    refusals, take_answers = [], odd.outbox.take_answers

    def note_refusals(answers):
        refusals.extend(refusal.reason for refusal in answers.refused)
        take_answers(answers)

    odd.outbox.take_answers = note_refusals
    odd.run_until(lambda: odd.outbox.is_answered or pb.REASON_TIME_UNCERTAIN in refusals, 15)
    assert odd.outbox.is_answered == control
    odd.hang_up()
    net.recv("ben")
    time.sleep(6)
    for name in net.nodes.relays:
        net.nodes.crash_and_restart(name)
        time.sleep(9)
    time.sleep(95)
    first = net.send("hq", "ben", "first order").last["id"]
    net.send("hq", "ben", "second order")
    assert net.dev("hq", "cancel", first, must=False).last["state"] == "cancelled"
    edges = net.revoke_and_report("ben")["edges"]
    assert [edge["tally"]["unknown"] for edge in edges if edge["from"] == "hq"] == [0]
