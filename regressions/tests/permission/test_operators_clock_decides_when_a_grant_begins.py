"""`grant import` and `grant sync` judge a row's `valid_from` by the wall clock of the machine that runs them.

If that clock is ahead, as when it keeps local time for UTC, the night shift's edge opens in the day, and the day's mail
is handed over under it. If it is behind, a row that has begun is refused with its whole file, and so the sync withdraws
nothing.

Promise: "No single machine's wall clock matters" (docs/promises.md).

Cause: crates/postern/src/operate/grant.rs and crates/admin-api/src/grants.rs pass `Timestamp::now()` to `read_grants`.
Rosters and `--before` take the authority's time.

Control: the operator's clock is right.
"""

import time

import pytest

from harness.command import utc
from harness.machines import Machines

HOURS = 3600


def shift(net, start):
    return net.sheet("shift.csv", "from,to,valid_from,valid_for", f"hq,ana,{utc(time.time() + start)},8h")


@pytest.mark.bug("permit-500")
def test_no_mail_passes_before_a_grants_start(net, control):
    net.add("hq", "ana")
    Machines(net, "operator").shift_clocks(0 if control else 9 * HOURS)
    done = net.op("grant", "import", shift(net, 8 * HOURS), must=False, plain=True)

    net.send("hq", "ana", "for the day shift", "--timeout", "6s", must=False)
    assert not net.recv("ana").texts, f"the grant begins in 8 hours, and mail passes now: {done}"


@pytest.mark.bug("permit-500")
def test_a_row_that_has_begun_is_taken(net, control):
    net.add("hq", "ana")
    Machines(net, "operator").shift_clocks(0 if control else -5 * HOURS)
    done = net.op("grant", "sync", shift(net, -HOURS), "--yes", must=False, plain=True)
    assert done.code == 0, done
