"""The list shows only the end of an Arabic order whose sender has a Latin name.

Cause: the name decided the line's direction (`RowContent` in app/src/page/home.tsx). Control: a message by name, whose
line has no sender.
"""

import pytest

from harness.browser import team

ORDER = "لا تعبروا الجسر قبل وصول الفريق الطبي إلى المخيم الشمالي"


@pytest.mark.bug("app-800")
def test_its_line_runs_from_the_right(deploy, control):
    net, ana = team(deploy)
    if control:
        net.send("hq", "ana", ORDER)
    else:
        net.order("hq", "ridge", ORDER)
    ana.expect(ORDER)
    assert ana.run("return page.locator('.last > [dir]').evaluate((it) => getComputedStyle(it).direction)") == "rtl"
