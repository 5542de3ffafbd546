"""A member of an `announce` mission reads "You have no contacts yet. Your coordinator adds them."

She is set up, and her lead's orders reach her, so there is nothing for her coordinator to add.

Cause: the list has only those to whom she can write, and those who have written (crates/app/src/view.rs). The page
has one text for an empty list (app/src/page/home.tsx).
"""

import pytest

from harness.browser import team
from harness.command import wait_for


@pytest.mark.bug("app-17")
def test_she_is_not_told_to_wait_for_her_coordinator(deploy, control):
    net, ana = team(deploy, talk="leads" if control else "announce")
    wait_for(lambda: "no contacts yet" not in ana.text(), 10)
    shown = ana.text()
    net.order("hq", "ridge", "Leave the valley")
    ana.expect("Leave the valley")
    assert "no contacts yet" not in shown
