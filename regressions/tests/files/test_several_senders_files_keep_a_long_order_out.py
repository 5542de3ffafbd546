"""Several phones send files to a desk that is away. Each keeps to its share, but together they take all of the relays'
room for bodies of over 16 KiB. Another sender's long order, to another recipient, is then refused.

Promise (docs/device-library.md): files "hold up no other bundle".

Cause: files and long bundles draw on one room, and only each sender's part of it is bounded
(crates/relay/src/accept/admit.rs).
"""

import pytest

from harness.command import MIB, need
from harness.disks import small_relays
from harness.files import attach, make_file
from harness.outages import PENDING

# Each is just within its edge's share of what the earlier ones have left.
FILM_MIB = [22, 16, 12, 9, 6, 4, 3, 2]


@pytest.mark.bug("file-40")
def test_a_long_order_is_accepted_beside_waiting_files(deploy, control):
    """Control: only the first phone sends its file."""
    net = small_relays(deploy)
    phones = [f"p{number}" for number in range(len(FILM_MIB))]
    net.add("desk", "hq", "ana", *phones)
    net.grant_all([("hq", "ana"), *((phone, "desk") for phone in phones)])
    for phone, mib in zip(phones, FILM_MIB[: 1 if control else None], strict=False):
        sent = attach(net, phone, "desk", make_file(net, size=mib * MIB), "--timeout", "1s", must=False)
        need(sent.code in (0, PENDING), sent)
        # It ends once the relays have taken all that they will.
        net.dev(phone, "outbox", "--sync", "--timeout", "120s", must=False)

    order = net.send_bytes("hq", "ana", 15 * MIB, "--timeout", "40s", must=False)
    need(order.code == 0 or "has used its share" in order.errors, order)
    assert order.code == 0, f"only files wait, and the order is refused: {order}"
