"""A phone's store, when damage and a full disk meet, and when a row's header changes."""

import contextlib
import os
import sqlite3
import time

import pytest
from postern import Device, Outgoing, PosternError

from harness.command import need
from harness.library import HOUR, bundles, events, load, seconds

bug = pytest.mark.bug


@bug("phone-71")
def test_orders_with_a_whole_spare_are_not_given_up_on_a_tight_disk(net, control):
    home = net.home("ana")
    net.mount(home, 16)
    net.team("hq", "ana")
    hq, ana = load(net, "hq"), load(net, "ana")
    texts = [f"order {number:03} ".encode() * 10 for number in range(300)]
    sent = hq.send_all([Outgoing(to=["ana"], payload=text, valid_for=HOUR) for text in texts])
    need(hq.sync(seconds(20)).is_done() and ana.sync(seconds(20)).is_done(), "not collected")
    ana.close()
    data = bytearray((home / "device.db").read_bytes())
    with contextlib.closing(sqlite3.connect(f"file:{home}/device.db?immutable=1", uri=True)) as store:
        leaves = store.execute("SELECT pageno - 1 FROM dbstat WHERE name = 'records' AND pagetype = 'leaf'").fetchall()
    start = next(page * 4096 for (page,) in leaves if texts[150] in data[page * 4096 :][:4096])
    data[start : start + 4096] = bytes(4096)
    (home / "device.db").write_bytes(data)
    if not control:
        disk = os.statvfs(home)
        (home / "photos").write_bytes(bytes(disk.f_bavail * disk.f_frsize - 2 * len(data)))
    handled, got, notices = 0, [], 0
    # docs/device-library.md: store each number with the result, then confirm it, also at each start.
    for _ in range(2):
        ana = Device.load(str(home))
        try:
            if handled:
                ana.confirm(handled)
            ana.open_inbox()
            for event in events(ana):
                if (event.is_bundle() or event.is_skipped()) and event.number > handled:
                    handled, notices = event.number, notices + event.is_skipped()
                    got += [event.payload] if event.is_bundle() else []
            ana.confirm(handled)
        except (PosternError.Temporary, PosternError.Permanent) as error:
            print("failed:", error.code, error.detail)
        ana.close()
        (home / "photos").unlink(missing_ok=True)
    hq.sync(seconds(20))
    print(len(got), "orders,", notices, "notices; hq hears", {hq.deliveries(it.id)[0].state.name for it in sent})
    assert len(got) == len(texts)


def after_varint(data, at):
    while data[at] & 128:
        at += 1
    return at + 1


def cells(home, data):
    """For each row of `records`: where it starts, where its id ends, and where its side file's type is."""
    with contextlib.closing(sqlite3.connect(f"file:{home}/device.db?immutable=1", uri=True)) as store:
        leaves = store.execute("SELECT pageno - 1, ncell FROM dbstat WHERE name = 'records' AND pagetype = 'leaf'")
        for page, count in leaves.fetchall():
            for index in range(count):
                at = page * 4096 + int.from_bytes(data[page * 4096 + 8 + 2 * index :][:2], "big")
                header = after_varint(data, after_varint(data, at))
                yield at, header - 1, after_varint(data, after_varint(data, header + 1))


def collected(net):
    net.team("hq", "ana")
    hq, ana = load(net, "hq"), load(net, "ana")
    texts = [f"order {number:03} " * 10 for number in range(100)]
    hq.send_all([Outgoing(to=["ana"], payload=text.encode(), valid_for=HOUR) for text in texts])
    need(hq.sync(seconds(20)).is_done() and ana.sync(seconds(20)).is_done(), "not collected")
    hq.close()
    ana.close()
    return texts, (net.home("ana") / "device.db").read_bytes()


def recv_from(net, data, at, bit):
    net.copy("ana", "flipped")
    changed = bytearray(data)
    changed[at] ^= bit
    (net.home("flipped") / "device.db").write_bytes(changed)
    return net.recv("flipped", "5s")


@bug("phone-72")
@pytest.mark.parametrize("where", ["id", "side-file"])
def test_a_flipped_bit_in_a_header_costs_no_short_record(net, control, where):
    texts, data = collected(net)
    rows, wrong = list(cells(net.home("ana"), data)), []
    for _, id_end, side_file in rows[:10] + rows[50:70]:
        at, bit = (id_end, 1) if where == "id" else (side_file, 8)
        heard = recv_from(net, data, at, 0 if control else bit)
        if heard.code or heard.texts != texts:
            again = net.recv("flipped", "5s")
            key = data[id_end + 1 + data[id_end + 1] :][:1]
            wrong.append(key)
            print(
                where,
                key,
                "exit",
                heard.code,
                len(heard.texts),
                "orders",
                len(heard.of("skipped")),
                "notices;",
                "again exit",
                again.code,
                str(heard)[-200:],
            )
    assert not wrong


COLLECTS_AND_DIES = """
device = postern.Device.load(sys.argv[1])
assert device.sync(timedelta(seconds=30)).is_done()
time.sleep(3)
if sys.argv[2] == "closes":
    device.close()
os.kill(os.getpid(), signal.SIGKILL)
"""


@bug("phone-73")
@pytest.mark.parametrize("mib", [16, 200])
def test_a_full_phone_still_empties_its_inbox(net, control, mib):
    home = net.home("ana")
    net.mount(home, mib)
    net.team("hq", "ana")
    hq = load(net, "hq")
    hq.send_all([Outgoing(to=["ana"], payload=b"secret %03d" % n * 500, valid_for=HOUR) for n in range(300)])
    need(hq.sync(seconds(20)).is_done(), "not accepted")
    net.app("ana", COLLECTS_AND_DIES, "closes" if control else "stays")
    with (home / "photos").open("wb", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(1 << 16))
    print({it.name: it.stat().st_size >> 10 for it in home.iterdir()})
    for _ in range(4):
        heard = net.recv("ana", "5s")
        print("recv: exit", heard.code, len(heard.bundles), "bundles", str(heard)[-130:] if heard.code else "")
        time.sleep(1)
    left = [it.name for it in home.glob("device.db*") if b"secret" in it.read_bytes()]
    sent = net.send("ana", "hq", "help", must=False)
    print("unerased:", left, "send: exit", sent.code)
    (home / "photos").unlink()
    print("with room again:", len(net.recv("ana").bundles), "bundles")
    assert not heard.code and not heard.bundles and not left


@bug("phone-74")
def test_a_disk_without_room_to_send_2_mib_still_takes_many_bundles_a_sync(net, control):
    net.mount(net.home("ana"), 16 if control else 5)
    net.team("hq", "ana")
    hq, ana, left = load(net, "hq"), load(net, "ana"), 600
    hq.send_all([Outgoing(to=["ana"], payload=os.urandom(200), valid_for=HOUR)] * left)
    need(hq.sync(seconds(20)).is_done(), "not accepted")
    for _ in range(12):
        ana.sync(seconds(20))
        if items := bundles(ana):
            ana.confirm(items[-1].number)
            left -= len(items)
        print(len(items))
    assert left == 0
