"""If a last day has an offset and the rehire is written in UTC, a leaver stays for good, or one who is back is dropped.

Promise: docs/spreadsheets.md: a row counts as not listed "if its last day is over and no rehire has followed".

Cause: crates/operator/src/sheet/roster/leaving.rs compares the two days as each is written, on different clocks.
"""

import time

import pytest

from harness.command import utc
from harness.missions import ANY_NUMBER, members

HOUR, DAY = 3_600, 86_400


@pytest.mark.bug("roster-260")
@pytest.mark.parametrize(("offset", "hour"), [(-8, 17), (9, 24 + 8)], ids=["that evening", "next morning"])
def test_a_rehire_means_the_same_in_utc(net, control, offset, hour):
    net.enrol("device,mission,id", "hq,ridge,E100", "ana,ridge,E217")
    day, zone = (int(time.time()) // DAY - 5) * DAY, f"{offset:+03}:00"
    local = day + hour * HOUR
    rehire = utc(local, f"%Y-%m-%dT%H:%M{zone}") if control else utc(local - offset * HOUR, "%Y-%m-%dT%H:%MZ")
    ana = f"ana,ridge,E217,{utc(day, '%Y-%m-%d')}{zone},{rehire}"
    net.sync("device,mission,id,last day,rehire date", "hq,ridge,E100,,", ana, options=ANY_NUMBER)

    assert ("ana" in members(net, "ridge")) == (hour >= 24)
