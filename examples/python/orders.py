"""Sends an order from "base" to "scout". Arguments: an empty folder, and an invite for each of the two."""

import queue
import secrets
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

from postern import Cancelled, Device, Listener, Options, Outgoing, PosternError, State

folder, base_invite, scout_invite = sys.argv[1:]
patience = timedelta(seconds=30)

# An app would keep this key in the platform's keystore.
scout = Device.join(f"{folder}/scout", scout_invite, patience, Options(store_key=secrets.token_bytes(32)))
base = Device.join(f"{folder}/base", base_invite, patience)

# Sending needs no link. With the same key again, as after a crash, nothing is queued twice.
order = base.send(["scout"], b"hold the bridge", timedelta(hours=12), idempotency_key="order 1")
assert base.send(["scout"], b"hold the bridge", timedelta(hours=12), idempotency_key="order 1") == order
assert base.wait_accepted(order.id, patience)[0].state == State.ACCEPTED

assert scout.sync(patience, byte_budget=100_000).is_done()
received = []
for event in scout.next_events(timedelta(0)):
    if event.is_bundle():
        print(f"{event.sender}: {event.payload.decode()}")
        received.append(event.payload)
        scout.confirm(event.number)
assert received == [b"hold the bridge"]

while base.deliveries(order.id)[0].state != State.DELIVERED:
    assert base.next_events(patience), "no receipt came"
print("delivered")

# How a bundle ended is told again after each start, until that is confirmed.
assert [outcome.state for outcome in base.outcomes()] == [State.DELIVERED]
base.confirm_outcome(order.id, "scout", State.DELIVERED)
assert base.outcomes() == []

# A dispatch server queues many orders with one write to its disk.
base.set_failover(True)
batch = base.send_all(
    [Outgoing(to=["scout"], payload=text, valid_for=timedelta(hours=1)) for text in (b"north", b"south")]
)
assert base.wait_accepted(batch[-1].id, patience)[0].state == State.ACCEPTED

# It records a ticket with each order, from which its standby can send the very same bundle.
ticket = base.prepare(["scout"], b"west", base.time() + 3_600_000)
assert base.send_prepared(ticket.text, b"west").id == ticket.id
assert base.wait_accepted(ticket.id, patience)[0].state == State.ACCEPTED

scout.set_ping_period(timedelta(seconds=100))
assert scout.sync(patience).is_done()
assert [event.payload for event in scout.next_events(timedelta(0)) if event.is_bundle()] == [
    b"north",
    b"south",
    b"west",
]

# The scout is offline, so an order can still be taken back.
mistake = base.send(["scout"], b"advance", timedelta(hours=1))
assert [each.answer for each in base.cancel(mistake.id, patience)] == [Cancelled.YES]
scout.set_wake_token("from-the-push-service")
assert scout.sync(patience).is_done()
assert [event.reason for event in scout.next_events(timedelta(0)) if event.is_skipped()] == ["cancelled"]

# A mission's members are those of the contacts who are in it. Neither call needs a link.
assert [(contact.name, contact.missions) for contact in base.contacts()] == [("scout", ["example"])]
to_all = base.send([], b"stand down", timedelta(hours=1), mission="Example")
assert [copy.recipient for copy in base.wait_accepted(to_all.id, patience)] == ["scout"]


# A service need not poll: a listener gets the events on a thread of the library's, until it is cancelled.
class Inbox(Listener):
    def on_events(self, events):
        for event in events:
            if event.is_bundle():
                orders.put(event.payload)
                scout.confirm(event.number)

    def on_error(self, error):
        print(error.detail, file=sys.stderr)


orders = queue.Queue()
listening = scout.listen(Inbox())
scout.follow()
assert orders.get(timeout=patience.seconds) == b"stand down"
listening.cancel()


# Only one may collect from a folder. Closing lets go of it, and ends the calls that wait in other threads.
def listen(device):
    while True:
        device.next_events(timedelta(days=1))


base.follow()
with ThreadPoolExecutor() as threads:
    listener = threads.submit(listen, base)
    base.close()
    assert listener.exception().code == "closed"
base = Device.load(f"{folder}/base")
assert base.sync(patience).is_done()

scout.wipe()
assert not any(Path(folder, "scout").iterdir())

try:
    base.send(["scout"], b"", timedelta(days=31))
    sys.exit("a validity over the limit was taken")
except PosternError.Permanent as error:
    print(f"refused: {error.detail}")
