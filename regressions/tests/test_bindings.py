"""What the Python binding adds to the library: one `send`, listeners, signals, and records that print."""

import queue
import signal
import threading

import pytest
from postern import FileState, Listener, Options, Outgoing, PosternError

from harness.library import HOUR, accepted, bundles, events, load, seconds

bug = pytest.mark.bug
PATIENCE = 30

# The timer fires only once the call is under way. Nothing answers at the routes' end, so no call ends by itself.
WAITING = """
import datetime, postern, signal, socket, sys, time
home, call, invite, *addresses = sys.argv[1:]
silent = socket.create_server(("127.0.0.1", 0))
options = postern.Options(routes=dict.fromkeys(addresses, f"127.0.0.1:{silent.getsockname()[1]}"))
device, hour = postern.Device.load(home, options), datetime.timedelta(hours=1)
sent = device.send(["ana"], b"", hour)
device.next_events(0 * hour)
signal.signal(signal.SIGALRM, lambda number, _: sys.exit(number))
signal.setitimer(signal.ITIMER_REAL, 0.3)
eval(call)
"""
CALLS = [
    "device.next_events(hour)",
    "device.sync(hour)",
    "device.wait_accepted(sent.id, hour)",
    "device.cancel(device.outbox()[0].sent.id, hour)",
    "postern.Device.join(home + '-new', invite, hour, options)",
]
LEAVING = """
import postern, sys, threading
class Listener(postern.Listener):
    def on_events(self, events): heard.set()
    def on_error(self, error): pass
device, heard = postern.Device.load(sys.argv[1]), threading.Event()
device.listen(Listener())
device.follow()
heard.wait()
"""


class Inbox(Listener):
    def __init__(self, on_bundle=lambda bundle: None):
        self.on_bundle, self.heard = on_bundle, queue.Queue()

    def on_events(self, events):
        for bundle in filter(lambda event: event.is_bundle(), events):
            self.on_bundle(bundle)
            self.heard.put(bundle.payload)

    def on_error(self, error):
        self.heard.put(error.code)

    def next(self):
        return self.heard.get(timeout=PATIENCE)


@bug("platform-2")
def test_every_wait_takes_signals(net, control):
    net.pair("hq", "ana")
    net.send("hq", "ana", "to be cancelled")
    invite, addresses = net.invite("new"), [node.address for node in net.nodes.values()]
    for call in ["time.sleep(3600)"] if control else CALLS:
        assert net.spawn_app("hq", WAITING, call, invite, *addresses).wait(PATIENCE) == signal.SIGALRM, call


@bug("platform-2")
def test_records_print_their_fields_but_no_secret(net):
    net.pair("hq", "ana")
    hq, ana = load(net, "hq"), load(net, "ana")
    sent = accepted(hq, hq.send(["ana"], b"go", HOUR))
    assert f"Pending(sent=Sent(id='{sent.id}', expires_at={sent.expires_at}), recipient='ana'," in str(hq.outbox())
    assert repr(ana.sync(seconds(PATIENCE))) == "Synced.DONE()"
    assert str(bundles(ana)).startswith(f"[Event.BUNDLE(number=1, id='{sent.id}', sender='hq',")
    options = Options(store_key=b"hush" * 8, proxy="http://ana:hush@proxy:1")
    assert "hush" not in f"{options} {options!r}"


def test_one_send_takes_every_option_and_so_does_a_batch(net):
    net.pair("hq", "ana")
    hq = load(net, "hq")
    hq.sync(seconds(PATIENCE))
    noon = hq.time() + 3_600_000
    order = hq.send([], b"one", mission="ridge", deadline=noon, idempotency_key="1")
    assert order.expires_at == noon
    assert hq.send_to_mission_until("ridge", b"one", noon, "1") == order

    batch = [
        Outgoing(mission="ridge", payload=b"two", valid_for=HOUR),
        Outgoing(to=["ana"], payload=b"3", deadline=noon),
    ]
    for wrong in [{}, {"valid_for": HOUR, "deadline": noon}, {"valid_for": HOUR, "mission": "ridge"}, {"deadline": 1}]:
        with pytest.raises(PosternError.Permanent):
            hq.send_all([*batch, Outgoing(to=["ana"], payload=b"", **wrong)])
    accepted(hq, hq.send_all(batch)[-1])
    received = net.recv("ana")
    assert received.texts == ["one", "two", "3"]
    assert [bundle.get("mission") for bundle in received.bundles] == ["ridge", "ridge", None]


def test_a_listener_hears_until_it_is_cancelled_and_leaves_the_rest(net):
    net.pair("hq", "ana")
    ana = load(net, "ana")
    first = Inbox(lambda bundle: ana.confirm(bundle.number))
    listening = ana.listen(first)
    ana.follow()
    net.send("hq", "ana", "one")
    assert first.next() == b"one"
    listening.cancel()
    net.send("hq", "ana", "two")
    assert ana.sync(seconds(PATIENCE)).is_done()
    assert [bundle.payload for bundle in bundles(ana)] == [b"two"]
    assert first.heard.empty()

    second = Inbox(lambda bundle: listening.cancel())
    listening = ana.listen(second)
    net.send("hq", "ana", "three")
    assert second.next() == b"three"
    listening.cancel()

    third = Inbox()
    ana.listen(third)
    ana.close()
    assert third.next() == "closed"
    assert second.heard.empty()


def test_cancelling_in_the_middle_of_a_stream_loses_and_repeats_nothing(net):
    net.pair("hq", "ana")
    hq, ana, inbox = load(net, "hq"), load(net, "ana"), Inbox()
    payloads = [b"%d" % number for number in range(100)]
    sender = threading.Thread(target=lambda: [accepted(hq, hq.send(["ana"], it, HOUR)) for it in payloads])
    ana.follow()
    sender.start()
    while sender.is_alive():
        listening = ana.listen(inbox)
        sender.join(0.001)
        listening.cancel()
    assert ana.sync(seconds(PATIENCE)).is_done()
    inbox.on_events(events(ana))
    assert list(inbox.heard.queue) == payloads


def test_a_listener_that_raises_is_ended_and_its_bundle_comes_again(net):
    net.pair("hq", "ana")
    net.send("hq", "ana", "one")
    ana, inbox = load(net, "ana"), Inbox(lambda bundle: 1 / 0)
    ana.listen(inbox)
    ana.follow()
    assert inbox.next() == "listener_failed"
    ana.close()
    assert net.spawn_app("ana", LEAVING).wait(PATIENCE) == 0
    assert net.recv("ana").texts == ["one"]


def test_files_are_attached_put_off_saved_and_declined(net, tmp_path):
    net.pair("hq", "ana")
    hq, ana = load(net, "hq"), load(net, "ana")
    photo, copy = tmp_path / "ridge.jpg", tmp_path / "copy"
    photo.write_bytes(bytes(range(251)) * 10_000)
    sent = [hq.send(["ana"], b"see", HOUR, attach=[str(photo)])]
    sent += hq.send_all([Outgoing(to=["ana"], payload=b"again", valid_for=HOUR, attach=[str(photo)])])
    for each in sent:
        assert [it.state for it in hq.wait_files_accepted(each.id, seconds(PATIENCE))] == [FileState.ACCEPTED]

    ana.put_files_off(True)
    ana.sync(seconds(PATIENCE))
    [wanted], [unwanted] = (bundle.files for bundle in bundles(ana))
    assert (wanted.info.name, wanted.info.media_type, wanted.info.size) == ("ridge.jpg", "image/jpeg", 2_510_000)
    ana.remove_file(unwanted.number)
    ana.put_files_off(False)
    ana.sync(seconds(PATIENCE))
    assert [it.file.state for it in events(ana) if it.is_file() and it.file.has_ended] == [FileState.DELIVERED]
    ana.save_file(wanted.number, str(copy))
    assert copy.read_bytes() == photo.read_bytes()

    hq.follow()
    ends = {}
    while len(ends) < 2 and (told := hq.next_events(seconds(PATIENCE))):
        ends |= {it.file.bundle: it.file.state for it in told if it.is_file_state_changed() and it.file.outcome}
    assert ends == {sent[0].id: FileState.DELIVERED, sent[1].id: FileState.DECLINED}


def test_urgency_reaches_the_recipient(net):
    net.pair("hq", "ana")
    hq, ana = load(net, "hq"), load(net, "ana")
    hq.send(["ana"], b"advance", HOUR)
    hq.send(["ana"], b"halt", HOUR, urgent=True)
    hq.send_all([Outgoing(to=["ana"], payload=b"leave", valid_for=HOUR, urgent=True)])
    hq.sync(seconds(PATIENCE))
    ana.sync(seconds(PATIENCE))
    assert [(it.payload, it.urgent) for it in bundles(ana)] == [(b"advance", False), (b"halt", True), (b"leave", True)]
