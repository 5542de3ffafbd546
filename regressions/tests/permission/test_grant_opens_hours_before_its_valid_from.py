"""A row whose `valid_from` is up to 14 hours ahead opens its edge at once, and the import does not say so.

The night shift's grant from 20:00Z is imported at 08:00Z, and the day's mail is handed over under it. The time has
an offset, so it is in no doubt. A start that is further ahead (the control) is refused: "a row grants at once:
delete the row until then".

Promise: grants are limited in time.

Cause: crates/operator/src/sheet/grants.rs allows for time zones that are ahead of UTC, also where the cell has a
time and an offset.
"""

import time

import pytest

from harness.command import utc


@pytest.mark.bug("roster-202")
def test_no_mail_passes_before_a_grants_start(net, control):
    net.add("hq", "ana")
    start = utc(time.time() + (15 if control else 12) * 3600)
    done = net.op(
        "grant",
        "import",
        net.sheet("shift.csv", "from,to,valid_from,valid_for", f"hq,ana,{start},8h"),
        must=False,
        plain=True,
    )

    net.send("hq", "ana", "for the day shift", "--timeout", "6s", must=False)
    assert not net.recv("ana").texts, f"the grant begins at {start}, and mail passes now: {done}"
