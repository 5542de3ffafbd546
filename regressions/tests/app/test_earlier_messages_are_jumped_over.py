"""The button for earlier messages leaves her at the top of the 50 that it loads, so that she passes over them.

Cause: a browser keeps no place in a box that is scrolled to its top. Control: she does not tap.
"""

import pytest

from harness.browser import team


@pytest.mark.bug("app-977")
def test_the_message_that_she_was_at_stays_in_sight(deploy, control):
    _, ana = team(deploy)
    ana.open("hq")
    for number in range(110):
        ana.write(f"Report {number}.")
    ana.open("hq")
    first = ana.messages()[0]
    ana.run("await page.getByRole('log').evaluate((box) => (box.scrollTop = 0))")
    if not control:
        ana.tap("Show earlier messages")
        ana.expect("Report 10.")
    assert (first, first in ana.in_sight()) == ("Report 60.", True), ana.in_sight()
