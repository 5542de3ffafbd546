"""A last day that stands for never, such as `1980-01-01`, stops the sync. With an offset east of UTC it makes a leaver.

Promise: docs/spreadsheets.md: "Postern guesses nothing".

Cause: crates/operator/src/sheet/roster/leaving.rs looks for those days in UTC, where it is still the day before.
"""

import pytest

from harness.missions import ANY_NUMBER, members


@pytest.mark.bug("roster-261")
def test_a_day_for_never_takes_nobody_out(net, control):
    net.enrol("device,mission,id", "hq,ridge,E100", "ana,ridge,E217")
    ana = f"ana,ridge,E217,1980-01-01{'' if control else '+01:00'}"
    synced = net.sync("device,mission,id,last day", "hq,ridge,E100,", ana, options=ANY_NUMBER, must=False)

    assert "ana" in members(net, "ridge"), synced
