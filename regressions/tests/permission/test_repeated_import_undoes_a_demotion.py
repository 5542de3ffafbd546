"""Importing an old file again makes a demoted lead a lead once more, if her phone has just been replaced.

The import calls every row unchanged, and exits with 0. Her new phone then has the lead's edges to and from all
members. If it has joined before the import (the control), she stays a plain member.

Promise: docs/spreadsheets.md: "importing it again is harmless"; no replacement or import lifts a restriction.

Cause: crates/operator/src/rosters.rs takes every device with an open invite for a new one, although its comment has
the danger: "or an old file would undo a demotion". A replacement's invite is among those
(crates/authority/src/leader/admin/devices/mod.rs).
"""

import pytest

from harness.command import need
from harness.missions import order_gets_to


@pytest.mark.bug("roster-203")
def test_a_repeated_import_appoints_no_former_lead(net, control):
    rows = ("hq,ridge,yes", "ana,ridge,yes", "ben,ridge,")
    net.join(net.import_devices(*rows, head="device,mission,lead"))
    net.op("mission", "set", "ridge", "--talk", "leads")
    net.op("mission", "join", "ridge", "ana", "--no-lead", "--yes")
    need(not order_gets_to(net, "ben", "ridge", "ana"), "the demotion has ended nothing")

    invite = net.op("device", "replace", "ana", "--broken", "--yes").last["invite"]
    if control:
        net.dev("ana-2", "join", invite)
    net.op("device", "import", net.sheet("old.csv", "device,mission,lead", *rows))
    if not control:
        net.dev("ana-2", "join", invite)

    assert not order_gets_to(net, "ben", "ridge", "ana-2"), "ana leads again, and gets the members' reports"
