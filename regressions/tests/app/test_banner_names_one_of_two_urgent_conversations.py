"""With urgent messages in several conversations, the banner names one.

Cause: the view had one conversation for each kind of call (crates/app/src/view.rs). Control: there is one.
"""

import pytest

from harness.browser import team


@pytest.mark.bug("app-976")
def test_it_names_three_and_counts_the_rest(deploy, control):
    net, ana = team(deploy, "ben", "cem", "dan")
    ana.open("ridge")
    calls = {"hq": "hq", "ben": "ben and hq", "cem": "cem, ben and hq", "dan": "dan, cem, ben and 1 more"}
    for sender, names in list(calls.items())[: 1 if control else None]:
        net.send(sender, "ana", "Help", "--urgent")
        assert ana.shows(f"Please acknowledge: {names}", where="header"), ana.text()
    ana.tap("About this conversation")
    assert ana.shows(f"Please acknowledge: {names}", where="dialog"), ana.text()
