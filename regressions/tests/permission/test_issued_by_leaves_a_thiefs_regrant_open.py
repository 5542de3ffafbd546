"""A stolen admin's key undoes an edge's revocation with `--regrant`. `revoke --issued-by` says that it has withdrawn
that edge, and it stays open.

It takes only that a mission's rule would permit the edge, which is the usual reason to revoke one by name. The
command says *committed*, and the phone that was cut off goes on getting new mail. If only an explicit grant had
permitted the edge (the control), it is closed.

Promise: docs/respond-to-a-theft.md: "close all that it has touched", "Granted or renewed an edge: withdraws the
grant".

Cause: crates/authority/src/state/directory/cuts.rs only ends the explicit term where a rule permits the edge. But
the rule could not have opened this one: only the thief's regrant did (state/directory/issue.rs).
leader/admin/issued_by/edges.rs counts it as withdrawn.
"""

import pytest

from harness.command import need
from harness.missions import time_of_loss, undo_key


@pytest.mark.bug("permit-208")
def test_issued_by_closes_a_regranted_edge(net, control):
    net.pair("hq", "eve") if control else net.team("hq", "eve")
    kim = net.add_operator("kim", "admin")
    net.op("revoke", "--edge", "hq:eve", "--yes")

    lost = time_of_loss()
    net.op("grant", "add", "hq", "eve", "--regrant", key=kim)
    undone = undo_key(net, "kim", lost)
    need(undone.last.get("state") == "committed", undone)

    net.recv("hq")
    net.send("hq", "eve", "secret", "--timeout", "6s", must=False)
    assert not net.recv("eve").texts, f"the revoked edge that the thief reopened is still open: {undone}"
