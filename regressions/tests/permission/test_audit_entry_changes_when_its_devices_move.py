"""An audit entry's text changes after the fact. The suspension of `harbour` later reads "2 devices: ana, ben (in
ridge)".

The entry has the same number, and nothing says that the missions are today's. A search for `harbour` no longer
finds it, and no part of the audit then says which mission was suspended. A collector that reads it late stores
another text than one that was following.

Promise: `audit` shows who did what; it feeds a collector.

Cause: only "2 devices" is logged (crates/authority/src/leader/admin/restrict/mod.rs). The missions are added when
the entry is read, from the present memberships (audit/mod.rs, restrict/names.rs).
"""

import pytest

from harness.command import need


@pytest.mark.bug("permit-217")
def test_an_audit_entry_stays_as_it_was(net, control):
    net.import_devices("ana,harbour", "ben,harbour", "cy,harbour", "dan,ridge")
    net.op("mission", "move", "harbour", "ridge", "cy", "--yes")
    net.op("suspend", "--mission", "harbour", "--yes")
    net.op("resume", "--mission", "harbour", "--yes")

    def suspensions(*search):
        return [entry for entry in net.op("audit", *search).records if entry["action"] == "suspend"]

    then = suspensions()
    need(then and suspensions("harbour") == then, then)
    if not control:
        net.op("mission", "move", "harbour", "ridge", "ana", "ben", "--yes")

    now, found = suspensions(), suspensions("harbour")
    assert now == then == found, f"it was {then}, and is now {now}. A search for the mission finds {found}"
