"""Listening phones' lookouts take the open files that a relay has left, and it then turns phones away.

Promise: none in so many words. A relay that was sized for the phones of release 0.6.0 serves far fewer.
"""

import resource
import time
from datetime import timedelta

import pytest

from harness.command import CURRENT, need, wait_for
from harness.library import load

# It leaves each of the three relays room for about 62 phones.
OPEN_FILES = 128
EARLY, LATE = 100, 65


def is_served(phone):
    return (status := phone.status()).relay and not status.delay


@pytest.mark.heavy
@pytest.mark.bug("phone-1240")
def test_phones_get_in_beside_lookouts(deploy, control):
    """Control: the phones ping too rarely to want a lookout."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    net = deploy(partitions=8)
    names = net.import_devices(*(f"d{n},crowd" for n in range(EARLY + LATE)))
    net.join(names)
    net.nodes.stop(*net.nodes.relays)
    limited = net.root / "limited"
    limited.write_text(f'#!/bin/sh\nulimit -n {OPEN_FILES}\nexec {CURRENT} "$@"\n')
    limited.chmod(0o755)
    net.nodes.start(*net.nodes.relays, program=limited)
    net.settle()
    phones = [load(net, name) for name in names]
    for phone in phones if control else []:
        phone.set_ping_period(timedelta(seconds=15))
    for phone in phones[:EARLY]:
        phone.follow()
    need(wait_for(lambda: all(map(is_served, phones[:EARLY])), 60), "the first phones are not served")
    # Each dials its lookout within half a minute.
    time.sleep(35)
    for phone in phones[EARLY:]:
        phone.follow()
    assert wait_for(lambda: all(map(is_served, phones)), 40), sum(not is_served(it) for it in phones)
