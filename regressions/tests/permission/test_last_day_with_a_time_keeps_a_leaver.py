"""A last day that has a time, such as yesterday's 23:59:59, counts as over only 24 hours after that time.

Promise: docs/spreadsheets.md: a row counts as not listed "if its last day is over". The nightly sync exits with 0,
and the leaver gets orders until the next night's.

Cause: crates/operator/src/sheet/roster/leaving.rs adds a whole day to every written date, as if it were the start
of that day.
"""

import time

import pytest

from harness.command import need, utc

DAY = 86_400


@pytest.mark.bug("roster-200")
def test_someone_whose_last_day_ended_yesterday_gets_no_order(net, control):
    need(time.time() % DAY < DAY - 120, "it is nearly midnight")
    net.enrol("device,mission,employee id", "hq,ridge,E100", "ana,ridge,E217", "ben,ridge,E342")
    net.op("mission", "set", "ridge", "--talk", "all")
    last_day = utc(time.time() - DAY, "%Y-%m-%d" if control else "%Y-%m-%dT23:59:59Z")
    rows = ("hq,ridge,E100,", f"ana,ridge,E217,{last_day}", "ben,ridge,E342,")
    synced = net.sync("device,mission,employee id,last day", *rows, must=control)
    if synced.code and last_day in synced.errors:
        return

    net.order("hq", "ridge", "Meet at the ford")
    need(net.recv("ben").texts, "the order did not go")
    assert net.recv("ana").texts == []
