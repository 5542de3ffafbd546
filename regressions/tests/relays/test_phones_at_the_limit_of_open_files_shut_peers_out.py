"""Phones take every link that a relay's limit on open files allows, and its peers then never get in again.

With more phones than the limit allows, the rest wait, those inside are served, and `status` says `All is well.` But
once a peer's link ends, by a restart or a short cut, a waiting phone takes its place. After one restart the third
copy never comes back. After a cut between the zones, no bundle is accepted any more, though each relay has a
quarter of its descriptors unused. That lasts for as long as the phones stay. `status` blames routes and firewalls,
and no log line, code or metric names the limit.

Promise (docs/limits.md, "Past a limit, a caller waits"): the network returns to three copies unaided, and load
refuses nothing. The reserve is there "so that the node can still dial its peers". The package's unit sets a high
limit, so this takes a unit, container or shell of one's own.

Cause: `Listener::room` (crates/net/src/listener.rs) stops accepting at `links_max`, before it knows who calls, and
only a stranger makes way. So the reserve serves only the end that dials, and the other end is just as full.
"""

import resource
import time

import postern
import pytest

from harness.command import CURRENT, need, wait_for
from harness.library import HOUR, load
from harness.zones import links_between_zones

# It leaves each relay 48 links. With 1,024 it would take 768 phones a relay.
OPEN_FILES = 64
PHONES = 170


def is_accepted(phone, patience):
    sent = phone.send(["ben"], b"hold the bridge", HOUR)
    return wait_for(lambda: phone.deliveries(sent.id)[0].state != postern.State.QUEUED, patience)


def crowd_after_a_short_cut(deploy, control):
    """Ana is the first phone. Control: the relays may open 1,024 files."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    crowd = net.import_devices(*(f"d{n},crowd" for n in range(PHONES)))
    net.grant_all((name, "ben") for name in crowd)
    net.join(crowd)
    net.nodes.program = net.root / "limited"
    net.nodes.program.write_text(f'#!/bin/sh\nulimit -n {1024 if control else OPEN_FILES}\nexec {CURRENT} "$@"\n')
    net.nodes.program.chmod(0o755)
    paths = links_between_zones(net).values()
    net.nodes.program = CURRENT
    phones = [load(net, "ana")]
    phones[0].follow()
    need(is_accepted(phones[0], 30), "nothing is accepted at first")
    for name in crowd:
        phones.append(load(net, name))
        phones[-1].follow()
    time.sleep(12)
    need(is_accepted(phones[0], 30), "nothing is accepted beside the crowd")
    net.settle()
    for path in paths:
        path.cut()
    time.sleep(2)
    for path in paths:
        path.mend()
    return net, phones


@pytest.mark.bug("custody-227")
def test_a_connected_phone_can_send_after_a_short_cut(deploy, control):
    net, phones = crowd_after_a_short_cut(deploy, control)

    served = []

    def is_any_served():
        served.extend(it for it in phones if (status := it.status()).relay and not status.delay)
        return served

    assert wait_for(is_any_served, 60), net.advice()
    assert is_accepted(served[0], 60), net.advice()
    assert net.becomes_well(30), net.advice()


@pytest.mark.heavy
@pytest.mark.open_bug("phone-700", race=True)
def test_a_phone_keeps_its_place_through_the_cut(deploy, control):
    """A race, which she loses in about a third of the runs."""
    net, (ana, *_) = crowd_after_a_short_cut(deploy, control)
    assert is_accepted(ana, 60), (ana.outbox(), net.advice())
