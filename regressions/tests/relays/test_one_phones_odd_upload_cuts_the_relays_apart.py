"""One enrolled phone sends an `Upload` whose bundle id is not 16 bytes long, some hundred times a second at each of
its custodians. Each frame ends a link between two relays, and no other phone at those relays gets mail accepted for
a mailbox at other relays. Suspending the phone does not help, and `status` does not name it.

Promise: "Devices may be hostile", and "No sender can stop another's bundles" (docs/promises.md).

Cause: a forwarder parses only the grants of an Upload (`upload`, crates/relay/src/accept/forward.rs). The custodian
parses the id (`accept_chunk`, accept/keep.rs), and its error climbs through `take_forwarded` and `Relay::forwarded`
to `Node::frame`, which drops the link that the frame came on: the peer's. The forwarder then tries the next
custodian, and so loses every link in turn.
"""

import contextlib
import threading
import time

import postern
import pytest

import device_pb2 as pb
from client.hostile import await_frame
from client.link import Link
from harness.command import need
from harness.library import HOUR, faulty_phone, load, seconds
from harness.links import route


def upload_until(over, me, address, bundle):
    def upload(link, grants):
        link.send(pb.FromDevice(upload=pb.Upload(bundle=bundle, index=1, data=b"x", grants=grants)))

    def is_forwarded(grant):
        """For an edge that it keeps itself, the relay hangs up on the phone."""
        with contextlib.closing(Link(address, me.signing_key)) as link:
            link.send(me.hello_frame())
            upload(link, [grant])
            link.send(pb.FromDevice(ping=pb.Ping(token=1)))
            return await_frame(link, "pong")

    grants = list(filter(is_forwarded, me.grants))
    with contextlib.suppress(OSError), contextlib.closing(Link(address, me.signing_key)) as link:
        link.send(me.hello_frame())
        while not over.wait(0.002):
            upload(link, grants)
            link.receive(0)


@pytest.mark.bug("custody-222")
def test_one_phones_odd_upload_cuts_the_relays_apart(deploy, control):
    net = deploy(per_zone=2)
    for relay in net.nodes.relays:
        for path in route(net, relay, [it for it in net.nodes.relays if it.split("-")[0] != relay.split("-")[0]]):
            path.delay = 0.01
    # Missions take turns among the relays, so some of these have their mailboxes elsewhere.
    desks = [f"desk{n}" for n in range(4)]
    net.join(net.import_devices("ana,ridge", *(f"{it},{it}s" for it in desks)))
    invite = net.invite("odd")
    net.grant_all((sender, desk) for sender in ("odd", "ana") for desk in desks)
    odd, ana = faulty_phone(invite), load(net, "ana")
    odd.run_until(lambda: len(odd.identity.grants) == len(desks))
    odd.hang_up()
    need(len(odd.custodians) == 3, odd.custodians)
    ana.follow()

    over = threading.Event()
    net.cleanups.callback(over.set)
    for address in odd.custodians:
        threading.Thread(target=upload_until, args=(over, odd.identity, address, bytes(16 if control else 15))).start()
    net.op("suspend", "--device", "odd", "--yes")
    time.sleep(2)
    for _ in range(3):
        copies = ana.wait_accepted(ana.send(desks, b"report", HOUR).id, seconds(20))
        lost = sum(net.nodes.log(name).read_text().count("lost a peer") for name in net.nodes.relays)
        states = [it.state for it in copies]
        assert postern.State.QUEUED not in states, f"after 20 s: {states}; {lost} links lost; {net.problems()}"
    assert lost < 50, f"the mail got through, but relays lost {lost} links"
