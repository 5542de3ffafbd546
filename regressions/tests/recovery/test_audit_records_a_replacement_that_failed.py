"""The audit records `authority replace` as done when it has failed, and does so again at each of the command's tries:
some 270 entries in its 30 s, if the new node does not run yet. None is marked as refused, or names the node's key.

Promise: docs/commands.md: `audit` "shows who did what, and what was refused". docs/respond-to-a-theft.md has an
operator look there for replaced nodes, and treat those as seized.

Cause: the entry is logged before the node is asked (`pass_to_node` in crates/authority/src/leader/admin/audit/mod.rs).
"""

import pytest

from harness.command import need


@pytest.mark.bug("truth-521")
def test_the_audit_has_only_replacements_that_were_done(net, control):
    if control:
        net.replace_node("west")
    else:
        node = ("--address", net.address())
        source = net.nodes["authority-south"].folder
        key = net.op("authority", "prepare", "--from", source, "--dir", "new", "--zone", "west", *node).last["key"]
        tried = net.op("authority", "replace", "west", *node, "--key", key, "--timeout", "5s", must=False)
        need(tried.code != 0 and key not in net.op("authority", "list").text, tried)

    entries = [it for it in net.op("audit").records if it["action"] == "authority replace"]
    assert bool(entries) == control, f"{len(entries)} entries"
