"""A stolen lead's urgent order stands in the mission's conversation with no warning after its phone is revoked.

Cause: the notice goes only into the conversation with that lead (crates/app/src/history.rs).
"""

import pytest

from harness.browser import team

WARNING = "The phone that sent this has been removed"


@pytest.mark.bug("app-381")
def test_the_order_has_one_and_the_new_phones_has_none(deploy, control):
    net, ana = team(deploy)
    net.order("hq", "ridge", "Come to the bridge", "--urgent")
    ana.open("ridge")
    ana.expect("Come to the bridge")
    if not control:
        net.replace_phone("hq", "new-hq")
        assert ana.shows(WARNING, where="article"), ana.text()
    net.order("hq" if control else "new-hq", "ridge", "Stay where you are")
    ana.expect("Stay where you are")
    assert ana.text("article").count(WARNING) == (not control)


@pytest.mark.bug("app-455")
def test_the_order_has_one_if_its_edge_was_revoked_first(deploy, control):
    net, ana = team(deploy)
    net.order("hq", "ridge", "Come to the bridge", "--urgent")
    ana.expect("Come to the bridge")
    if not control:
        net.op("revoke", "--edge", "hq:ana", "--yes")
        ana.expect("stopped messages from hq")
    ana.open("ridge")
    net.replace_phone("hq", "new-hq")
    assert ana.shows(WARNING, where="article"), ana.text()
