"""A last day of `21 March 2027 -08:00` ends as it begins, though `21 March 2027 +09:00` counts to its end.

Promise: docs/spreadsheets.md: "Postern guesses nothing", "Other usual forms work if they have only one reading".

Cause: crates/operator/src/date.rs takes a minus for an offset's only in `2027-03-21-08:00`, and elsewhere drops it.
"""

import time

import pytest

from harness.command import utc
from harness.missions import ANY_NUMBER, members

HOUR, DAY = 3_600, 86_400


@pytest.mark.bug("roster-262")
def test_a_last_day_in_the_west_counts_to_its_end(net, control):
    net.enrol("device,mission,id", "hq,ridge,E100", "ana,ridge,E217")
    now = int(time.time())
    # Where the day is far from its end.
    behind = min(range(1, 12), key=lambda hours: (now - hours * HOUR) % DAY)
    today = utc(now - behind * HOUR, "%Y-%m-%d" if control else "%d %B %Y ")
    ana = f"ana,ridge,E217,{today}-{behind:02}:00"
    synced = net.sync("device,mission,id,last day", "hq,ridge,E100,", ana, options=ANY_NUMBER, must=control)

    assert "ana" in members(net, "ridge"), synced
