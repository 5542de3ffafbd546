"""Someone who was rehired for one day stays for good, if the rehire has a time and the last day has none.

Promise: docs/spreadsheets.md: a row counts as not listed "if its last day is over and no rehire has followed".

Cause: crates/operator/src/sheet/roster/leaving.rs compares the rehire with the start of the last day.
"""

import time

import pytest

from harness.command import need, utc


@pytest.mark.bug("roster-232")
def test_a_rehire_on_the_last_day_keeps_nobody_in(net, control):
    net.enrol("device,mission,id", "hq,ridge,E100", "ana,ridge,E217", "ben,ridge,E342")
    net.op("mission", "set", "ridge", "--talk", "all")
    day = utc(time.time() - 3 * 86_400, "%Y-%m-%d")
    ana = f"ana,ridge,E217,{day},{day}{'' if control else ' 08:00'}"
    net.sync("device,mission,id,last day,rehire date", "hq,ridge,E100,,", ana, "ben,ridge,E342,,")

    net.order("hq", "ridge", "Meet at the ford")
    need(net.recv("ben").texts, "the order did not go")
    assert net.recv("ana").texts == []
