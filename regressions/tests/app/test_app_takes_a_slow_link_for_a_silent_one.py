"""On a link of 4.8 kbit/s, the app wastes much of it on handshakes, and an order behind 100 KB is minutes late.

Promise (crates/device-core/README.md): a device dials the other custodians only when its own sends no byte. The
library, in the same WebSocket on the same link, uses nearly all of it. That is the control.

Cause: the device counts each byte as a sign of life, and bears 8 s of silence at most
(crates/device-core/src/uplink.rs). But a browser shows a WebSocket's message only once it is whole, so the app
hears nothing meanwhile (crates/app/src/sockets.rs), and a relay makes one message of 16 KB
(crates/net/src/tunnel/wss.rs). Under 16 kbit/s each such message passes for silence. The rivals' handshakes then
slow it further.

It takes about 5 minutes.
"""

import contextlib
import subprocess
import threading
import time

import postern
import pytest

from harness.browser import Phone
from harness.command import wait_for
from harness.library import bundles
from harness.links import Proxy, shut
from harness.web import network_with_certificates

BYTES, BYTES_PER_SECOND = 100_000, 600
# The time that a device gives one dial.
CONNECTING_SECONDS = 60


def change_network(index):
    time.sleep(20)
    for words in (
        f"link add near{index} type veth peer name far{index}",
        f"address add 10.77.{index}.1/24 dev near{index}",
        f"link set near{index} up",
        f"link set far{index} up",
    ):
        subprocess.run(["ip", *words.split()], check=True)


@pytest.mark.bug("app-15")
def test_the_order_comes_about_as_fast_as_the_link_allows(deploy, control):
    play(deploy, control)


@pytest.mark.bug("app-870")
def test_so_it_does_after_the_phones_network_has_changed(deploy):
    """The scene above is its control."""
    play(deploy, control=False, changes=2)


@pytest.mark.bug("app-870")
def test_so_it_does_if_the_app_first_connects_on_that_link(deploy):
    """A browser's connects are handshakes of kilobytes, which must not crowd each other out."""
    play(deploy, control=False, size=20_000, starts_late=True)


def play(deploy, control, changes=0, size=BYTES, starts_late=False):
    lock, free_at, dials = threading.Lock(), [0, 0], []

    class Radio(Proxy):
        """All of the phone's connections share one rate in each direction."""

        is_slow = False

        def _pump(self, source, sink, is_down, _):
            dials.extend([sink] * is_down)
            with contextlib.suppress(OSError):
                while packet := source.recv(1200):
                    if Radio.is_slow:
                        with lock:
                            until = max(free_at[is_down], time.monotonic()) + len(packet) / BYTES_PER_SECOND
                            free_at[is_down] = until
                        time.sleep(max(0, until - time.monotonic()))
                    sink.sendall(packet)
            shut(sink)
            shut(source)

    net = network_with_certificates(deploy)
    net.add("hq")
    if control:
        net.add("ana")
        routes = {node.address: Radio(node.address).address for node in net.nodes.values()}
        phone = postern.Device.load(str(net.home("ana")), postern.Options(wss=True, routes=routes))
        net.cleanups.callback(phone.close)
        phone.follow()
    else:
        app = Phone(net, path=Radio)
        app.enrol()
    net.grant("hq", "ana")
    time.sleep(2)
    if starts_late:
        app.lock()
    Radio.is_slow = True
    dials.clear()
    net.send_bytes("hq", "ana", size)
    net.send("hq", "ana", "Leave now")
    if starts_late:
        app.unlock()
    for index in range(changes):
        change_network(index)

    def has_order():
        return any(it.payload == b"Leave now" for it in bundles(phone)) if control else "Leave now" in app.text()

    seconds = 1.5 * size / BYTES_PER_SECOND - 20 * changes + CONNECTING_SECONDS * starts_late
    assert wait_for(has_order, seconds, 1), f"it has dialled {len(dials)} times"
