"""A day with an offset and no time, as XML writes it, is read as that time of day in UTC.

A grant until `2027-03-21+09:00` ends 18 hours late, and a last day of `2027-03-21-08:00` ends as it begins.

Promise: docs/spreadsheets.md: "Postern guesses nothing", "Other usual forms work if they have only one reading".

Cause: crates/operator/src/date.rs takes the digits around the first colon for the clock, and drops their sign.
"""

import time

import pytest

from harness.command import utc

DAY = 86_400


@pytest.mark.bug("roster-230")
def test_a_grant_ends_as_its_day_begins_at_the_offset(net, control):
    net.add("hq", "ana")
    midnight = (int(time.time()) // DAY + 3) * DAY
    end = utc(midnight, "%Y-%m-%dT00:00+09:00" if control else "%Y-%m-%d+09:00")
    net.op("grant", "import", net.sheet("edges.csv", "from,to,valid_until", f"hq,ana,{end}"))
    assert net.op("grant", "list").last["expires_at"] == (midnight - 9 * 3_600) * 1_000
