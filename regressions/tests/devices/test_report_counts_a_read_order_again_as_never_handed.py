"""After a standby's takeover, a report counts one order twice: as collected and as *never handed*, or as collected two
times.

The phone was sent one order, and read it. The standby repeats it from its ticket, as step 4 of docs/dispatch.md
says. The signed report then says "collected 1, never handed 1", or "collected 2" with the same id twice in its
list.

Promise: the report is true; *never handed* means that it left no relay; a ticket's order is one bundle.

Cause: crates/authority/src/leader/admin/report/edge.rs count and name by position (run and number), and the repeat
has the same id at a position of its own. The recipient and the custodians' answers to the sender go by the id.
"""

import time

import pytest

from harness.command import need


@pytest.mark.bug("truth-203")
@pytest.mark.parametrize("collects_again", [False, True])
def test_a_report_counts_a_repeated_order_once(net, control, collects_again):
    net.team("hq", "ana")
    net.dev("hq", "settings", "--failover", "on")
    net.copy("hq", "standby")
    net.send_recorded("hq", "bridge", "Hold the bridge", "--to", "ana")
    need(net.recv("ana").texts == ["Hold the bridge"], "the order did not come")

    time.sleep(2.5)
    server = "hq" if control else "standby"
    net.recv(server)
    net.send_recorded(server, "bridge", "Hold the bridge")
    if collects_again:
        need(not net.recv("ana").texts, "the order came twice")

    account = net.revoke_and_report("ana")
    assert sum(account["total"].values()) == len(account["bundles"]) == 1, f"she was sent one order: {account}"
