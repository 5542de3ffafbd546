"""A stolen admin's key opens a closed mission to the whole fleet with `--members all`. `revoke --issued-by` leaves
everyone in it.

The command sets `--talk none` and says *committed*. But wherever anything else keeps the lead's edge open, as
another mission does, the closed mission's new orders still go to every phone. The manual's way back (`mission set
--talk`, `device sync`) then opens the rest. If the key had put the phone in by `mission join` (the control), that
is undone.

Promise: docs/respond-to-a-theft.md: "close all that it has touched", "Put a device in a mission: takes the
membership away".

Cause: crates/authority/src/leader/admin/issued_by/undo.rs silences the rule, and leaves `fill` as the thief set it.
A lead's grants name a filled mission whatever its rule says (crates/authority/src/state/directory/fills.rs).
"""

import pytest

from harness.command import need
from harness.missions import order_gets_to, time_of_loss, undo_key

ROSTER = ("device,mission,lead", "hq,command; ridge,yes", "chief,command,", "eve,ridge,", "zed,harbour,")


@pytest.mark.bug("permit-204")
@pytest.mark.parametrize("when", ["at once", "after the way back"])
def test_issued_by_takes_back_a_fill(net, control, when):
    net.enrol(*ROSTER)
    net.op("mission", "set", "command", "ridge", "--talk", "announce")
    kim = net.add_operator("kim", "admin")
    need(not order_gets_to(net, "hq", "command", "eve"), "she got the command's orders from the start")

    lost = time_of_loss()
    if control:
        net.op("mission", "join", "command", "eve", "zed", key=kim)
    else:
        net.op("mission", "set", "command", "--members", "all", "--talk", "announce", key=kim)
    undone = undo_key(net, "kim", lost)
    need(undone.last.get("state") == "committed", undone)
    if when != "at once":
        net.op("mission", "set", "command", "--talk", "announce")
        net.sync(*ROSTER)

    outsider = "eve" if when == "at once" else "zed"
    assert not order_gets_to(net, "hq", "command", outsider), (
        f"{outsider}, whom only the thief let in, gets the command's orders"
    )
