"""A standby's first order to a mission leaves out every member who was added after the copy was made. Nobody is told.

The standby starts on another machine, over a slow link. Its application asks for a ticket, and retries while the
time is unknown. A relay's `Welcome` brings the time before the new grants have come, so the ticket names the
members of the day of the copy. The order is then `accepted` for all of its recipients. Python and the gateway both
do so. With the time known already, as after a restart on the same machine, Python needs no slow link and only one
new member.

Promise: docs/dispatch.md: a standby "needs no updating", and a ticket leaves out who "joins the mission later".
docs/missions.md: an order is "for all the members whom its sender may reach". Only the Python call's own help says
"at the last connection", and here that connection is made.

Cause: crates/device-core/src/outbox/queue/tickets.rs waits for the time, but takes the members from the stored
directory, however old. The gateway waits for grants only in its first 2 s (crates/postern/src/field/gateway.rs).
Fix: wait for the grants, or refuse with a temporary error. Control: the standby has connected once since the
members were added.
"""

import contextlib
import socket
import threading
import time

import postern
import pytest

from harness.command import need
from harness.library import seconds
from harness.links import Paths, shut
from harness.machines import Machines
from harness.nodes import host_and_port
from harness.servers import Gateway, desk_with_standby

ORDER, NEWCOMERS, BYTES_PER_SECOND = "Leave the valley", 80, 8000


def until_it_gives(attempt):
    end = time.monotonic() + 40
    while not (result := attempt()):
        need(time.monotonic() < end, f"`{attempt.__name__}` did not succeed")
        time.sleep(0.25)
    return result


def by_python(net, routes):
    standby = postern.Device.load(str(net.home("standby")), postern.Options(routes=routes, boot_id="another"))
    net.cleanups.callback(standby.close)
    standby.follow()

    def prepare():
        try:
            return standby.prepare_for_mission("ridge", ORDER.encode(), int(time.time() + 3600) * 1000)
        except postern.PosternError.Temporary:
            return None

    ticket = until_it_gives(prepare)
    standby.send_prepared(ticket.text, ORDER.encode())
    return {it.recipient: it.state.name for it in standby.wait_accepted(ticket.id, seconds(40))}


def by_gateway(net, routes):
    Machines(net, "standby").boot("another")
    net.nodes.environments["standby"]["POSTERN_PROXY"] = http_proxy(routes)
    standby, message = Gateway(net, "standby"), {"message": {"text": ORDER}}

    def prepare():
        status, answer = standby.call("/v1/tickets", {"mission": "ridge", "valid_for_seconds": 3600, **message})
        need(status in (200, 429) or status >= 500, answer)
        return answer.get("ticket")

    def send():
        status, answer = standby.call("/v1/bundles", order)
        return status == 200 and answer

    order = {"ticket": until_it_gives(prepare), **message}
    return until_it_gives(send)


def http_proxy(routes):
    """It leads only to those paths."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        shut(sink)

    def tunnel(near):
        with near, contextlib.suppress(OSError, LookupError):
            far = socket.create_connection(host_and_port(routes[near.recv(4096).decode().split()[1]]))
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            threading.Thread(target=pump, args=(near, far), daemon=True).start()
            pump(far, near)

    def serve():
        while True:
            threading.Thread(target=tunnel, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.bug("truth-208")
@pytest.mark.parametrize("give_order", [by_python, by_gateway])
def test_a_ticket_reaches_who_joined_before_it(net, control, give_order):
    desk_with_standby(net, "ana")
    net.import_devices(*(f"new{n},ridge" for n in range(NEWCOMERS)))
    net.add("ben")
    while sum(contact["joined"] for contact in net.dev("desk", "contacts").records) < 2:
        time.sleep(0.1)
    time.sleep(3)
    if control:
        net.recv("standby")

    told = give_order(net, Paths(net, 0.02, BYTES_PER_SECOND).routes)
    time.sleep(3)
    need(net.recv("ana").texts == [ORDER], "the order did not leave")
    assert net.recv("ben").texts == [ORDER], f"the standby is told {told}"
