"""A phone's store and its budgets, under rarer mishaps."""

import os
import sqlite3
import time

import pytest
from postern import Device, Options, Outgoing, PosternError

from harness.command import CURRENT, MIB, need
from harness.deployment import ZONES
from harness.library import HOUR, bundles, events, load, seconds
from harness.links import Paths
from harness.machines import Machines

bug, heavy = pytest.mark.bug, pytest.mark.heavy


def hub(net, count):
    names = [f"m{index}" for index in range(count)]
    net.join(net.import_devices("hq,base", *(f"{name},base" for name in names)))
    net.grant_all([(name, "hq") for name in names])
    time.sleep(2)
    return names


def word(synced):
    return "done" if synced.is_done() else "bytes" if synced.is_out_of_bytes() else str(synced)


COLLECTS_AND_DIES = """
device = postern.Device.load(sys.argv[1])
device.set_failover(True)
assert device.sync(timedelta(seconds=30)).is_done()
os.kill(os.getpid(), signal.SIGKILL)
"""


@bug("phone-2")
def test_with_failover_a_damaged_report_still_reaches_the_standby(net, control):
    net.team("hq", "ana")
    net.dev("hq", "settings", "--failover", "on")
    net.copy("hq", "standby")
    sent = net.send_bytes("ana", "hq", 2 * MIB).last["id"]
    net.app("hq", COLLECTS_AND_DIES)
    sides = list(net.home("hq").glob("*.side-*"))
    need(sides, "no side file")
    if not control:
        data = bytearray(sides[0].read_bytes())
        data[1000] ^= 1
        sides[0].write_bytes(data)
    heard = [net.recv("hq"), net.recv("hq"), net.recv("standby")]
    print([[{k: str(v)[:40] for k, v in r.items()} for r in it.records] for it in heard])
    print(net.outcomes("ana", sent))
    assert any(it.bundles for it in heard)


@bug("phone-2")
def test_with_failover_a_damaged_report_is_fetched_again(net, control):
    net.team("hq", "ana")
    sent = net.send_bytes("ana", "hq", 2 * MIB).last["id"]
    later = net.send("ana", "hq", "later").last["id"]
    net.app("hq", COLLECTS_AND_DIES)
    sides = list(net.home("hq").glob("*.side-*"))
    need(sides, "no side file")
    if not control:
        sides[0].unlink()
    heard = net.recv("hq")
    assert heard.code == 0 and [it["id"] for it in heard.bundles] == [sent, later]


def flip_in(path, needle, is_first):
    data = bytearray(path.read_bytes())
    # The record, or its spare.
    at = data.find(needle) if is_first else data.rfind(needle)
    need(at >= 0, "it is not in the store")
    data[at + 8] ^= 1
    path.write_bytes(data)


@bug("phone-2")
@pytest.mark.parametrize("is_first", [True, False])
def test_a_flipped_bit_in_the_inbox_is_not_given_out(net, control, is_first):
    net.team("hq", "ana")
    text = "meet at 0600 at the north gate"
    net.send("hq", "ana", text)
    ana = load(net, "ana")
    need(ana.sync(seconds(20)).is_done(), "no sync")
    ana.close()
    if not control:
        flip_in(net.home("ana") / "device.db", text.encode(), is_first)
    heard = net.recv("ana")
    print(heard.records)
    assert heard.texts in ([], [text])


@bug("phone-2")
def test_a_lost_page_of_the_store_stops_nothing_else(net, control):
    net.team("hq", "ana")
    hq, ana = load(net, "hq"), load(net, "ana")
    texts = [f"order {number:03} ".encode() * 10 for number in range(100)]
    hq.send_all([Outgoing(to=["ana"], payload=text, valid_for=HOUR) for text in texts])
    need(hq.sync(seconds(20)).is_done() and ana.sync(seconds(20)).is_done(), "not collected")
    hq.close()
    ana.close()
    store = net.home("ana") / "device.db"
    data = bytearray(store.read_bytes())
    page_bytes, at = int.from_bytes(data[16:18], "big"), data.find(texts[50])
    need(at >= page_bytes, "the order is not in the store")
    if not control:
        start = at - at % page_bytes
        data[start : start + page_bytes] = bytes(page_bytes)
        store.write_bytes(data)
    net.send("hq", "ana", "later")
    heard = net.recv("ana")
    assert heard.code == 0 and heard.texts == [*(text.decode() for text in texts), "later"], heard


@bug("phone-59")
def test_a_lost_first_page_of_the_store_is_mended(net, control):
    net.team("hq", "ana")
    net.send("hq", "ana", "later")
    if not control:
        with (net.home("ana") / "device.db").open("r+b") as store:
            store.write(bytes(4096))
    assert net.recv("ana").texts == ["later"]


@bug("phone-59")
def test_a_wipe_that_is_cut_short_does_not_pass_for_a_lost_first_page(net, control):
    net.team("hq", "ana")
    net.send("hq", "ana", "later")
    if not control:
        # Writes behind the first page fail, and a second name keeps the file as a power cut would then leave it.
        store, kept = net.home("ana") / "device.db", net.root / "kept"
        kept.hardlink_to(store)
        limited = ["env", "--ignore-signal=XFSZ", "prlimit", "--fsize=4096"]
        net.spawn("ana", *limited, CURRENT, "--home", net.home("ana"), "wipe", "--yes").wait()
        need(not any(kept.read_bytes()[100:4096]) and any(kept.read_bytes()[4096:]), "it was not cut short")
        kept.rename(store)
    assert net.recv("ana").texts == (["later"] if control else [])


@heavy
@bug("phone-5")
@pytest.mark.parametrize("kind", ["expired", "cancelled", "unsent-expired"])
def test_questions_keep_to_a_budget(net, control, kind):
    net.team("hq", "ana", "ben")
    paths = Paths(net, delay=0.02)
    ana = load(net, "ana", paths)
    valid = HOUR if kind == "cancelled" else seconds(12)
    sent = ana.send_all([Outgoing(to=["ben"], payload=b"position", valid_for=valid) for _ in range(300)])
    if kind != "unsent-expired":
        need(ana.sync(seconds(20)).is_done(), "not accepted")
    if kind == "cancelled":
        net.nodes.stop(*net.nodes.relays)
        for each in sent:
            ana.cancel(each.id, seconds(0))
        ana.go_offline()
        net.nodes.start(*net.nodes.relays)
        net.settle()
    else:
        time.sleep(18)
    net.send("hq", "ana", "order")
    report = ana.send(["hq"], b"help", HOUR)
    log, new = [], []
    for _ in range(25):
        before = ana.status().traffic_bytes
        synced = ana.sync(seconds(10), byte_budget=None if control else 5_000)
        new += bundles(ana)
        log.append((word(synced), ana.status().traffic_bytes - before, len(ana.outbox()), len(new)))
        if synced.is_done():
            break
    print(log, ana.deliveries(report.id), {ana.deliveries(each.id)[0].state.name for each in sent})
    assert new and ana.deliveries(report.id)[0].state.name != "QUEUED"
    assert control or (max(it[1] for it in log) < 5_000 + 20_000 and log[-1][2] < 290)


@bug("phone-5")
@pytest.mark.parametrize("budget", [20_000, None])
def test_a_budget_moves_the_outbox_while_the_authority_is_out(net, control, budget):
    net.team("hq", "ana")
    ana = load(net, "ana")
    ana.sync(seconds(10))
    if not control:
        net.nodes.kill(*net.nodes.authorities)
        time.sleep(15)
    sent = ana.send_all([Outgoing(to=["hq"], payload=os.urandom(500), valid_for=HOUR) for _ in range(100)])
    log = []
    for _ in range(20):
        before = ana.status().traffic_bytes
        synced = ana.sync(seconds(8), byte_budget=budget, collect=False)
        queued = sum(ana.deliveries(each.id)[0].state.name == "QUEUED" for each in sent)
        log.append((word(synced), ana.status().traffic_bytes - before, queued))
        if not queued:
            break
    print(log)
    assert not queued


@bug("phone-5")
@pytest.mark.parametrize("budget", [1, 5_000])
def test_cancellations_go_bit_by_bit(net, control, budget):
    net.team("hq", "ana")
    ana, count = load(net, "ana"), 20 if budget == 1 else 150
    sent = ana.send_all([Outgoing(to=["hq"], payload=b"position", valid_for=HOUR)] * count)
    need(ana.sync(seconds(20)).is_done(), "not accepted")
    net.nodes.stop(*net.nodes.relays)
    for each in sent:
        ana.cancel(each.id, seconds(0))
    ana.go_offline()
    net.nodes.start(*net.nodes.relays)
    net.settle()
    costs = costs_until_done(ana, None if control else budget)
    assert {ana.deliveries(each.id)[0].state.name for each in sent} == {"CANCELLED"}
    assert control or max(costs) < budget + 8_000


def costs_until_done(device, budget):
    costs = []
    for _ in range(200):
        before = device.status().traffic_bytes
        synced = device.sync(seconds(20), byte_budget=budget)
        costs.append(device.status().traffic_bytes - before)
        if synced.is_done():
            print(costs)
            return costs
    pytest.fail(f"never done: {costs}")


@bug("phone-5")
@pytest.mark.parametrize("budget", [1, 5_000])
def test_a_restored_phones_reminders_come_bit_by_bit(net, control, budget):
    net.team("hq", "ana")
    net.recv("hq")
    net.copy("hq", "backup")
    # Each process of a sender starts a run, and each run has a receipt.
    for _ in range(300):
        ana = load(net, "ana")
        ana.send(["hq"], b"position", HOUR)
        need(ana.sync(seconds(20), collect=False).is_done(), "not accepted")
        ana.close()
    need(len(net.recv("hq").bundles) == 300, "not collected")
    net.send("ana", "hq", "new")
    hq = load(net, "backup")
    costs = costs_until_done(hq, None if control else budget)
    heard = events(hq)
    assert [it.payload for it in heard if it.is_bundle()] == [b"new"]
    assert sum(it.count for it in heard if it.is_skipped()) == 300
    assert control or max(costs) < budget + 16_384


@bug("phone-18")
def test_a_wrong_step_and_its_correction_cut_no_validity(deploy, control):
    relays = [f"{zone}-0" for zone in ZONES]
    net = deploy(partitions=16, start=False)
    machines = Machines(net, *net.nodes, *relays, "operator")
    net.found()
    net.first_relays(relays)
    net.add("ana")
    invite = net.invite("ben")
    net.grant("ana", "ben")
    net.recv("ana")
    sent = net.send("ana", "ben", "hello", "--valid-for", "70m", "--timeout", "2s", must=False).last
    for shift in (0, 0) if control else (3600, 0):
        machines.shift_clocks(shift)
        time.sleep(2)
        net.op("authority", "confirm-time", must=False)
        time.sleep(12)
        net.settle()
        net.recv("ana", "5s")
    net.dev("ben", "join", invite)
    time.sleep(1)
    net.recv("ana", "5s")
    ben = load(net, "ben")
    ben.sync(seconds(10))
    lost = (sent["expires_at"] - bundles(ben)[0].expires_at) / 1000
    print([lost])
    assert abs(lost) < 30


@bug("phone-20")
@pytest.mark.parametrize("box", ["inbox", "outbox"])
def test_a_flipped_bit_under_a_store_key_stops_nothing_else(net, control, box):
    """Flips one bit in each row that one bundle has added, on a copy each."""
    net.team("hq", "ben")
    options = Options(store_key=os.urandom(32))
    home = net.home("ana")
    Device.join(str(home), net.invite("ana"), seconds(30), options).close()
    time.sleep(2)

    def rows():
        db = sqlite3.connect(home / "device.db")
        found = dict(db.execute("SELECT key, value FROM records").fetchall())
        db.close()
        return found

    ana = Device.load(str(home), options)
    ana.set_failover(True)
    ana.sync(seconds(10))
    ana.close()
    before = rows()
    ana = Device.load(str(home), options)
    if box == "inbox":
        net.send_bytes("hq", "ana", 1000)
        ana.sync(seconds(10))
    else:
        ana.send(["hq"], os.urandom(1000), HOUR)
    ana.close()
    log = []
    for key, value in rows().items():
        if key in before:
            continue
        net.copy("ana", "copy")
        if not control:
            flip_in(net.home("copy") / "device.db", value[:16], is_first=True)
        try:
            copy = Device.load(str(net.home("copy")), options)
            net.cleanups.callback(copy.close)
            copy.open_inbox()
            for event in events(copy):
                if event.is_bundle() or event.is_skipped():
                    copy.confirm(event.number)
            sent = copy.send(["ben"], b"later", HOUR)
            log.append((key[:1], len(value), word(copy.sync(seconds(4))), copy.deliveries(sent.id)[0].state.name))
            copy.close()
        except PosternError as error:
            log.append((key[:1], len(value), "ERROR", str(error)[-70:]))
    print(log)
    assert all(it[2] == "done" for it in log)
