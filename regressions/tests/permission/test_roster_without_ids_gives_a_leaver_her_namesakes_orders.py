"""Ana Silva of `ridge` leaves, and another Ana Silva joins `harbour` the same night. The roster has no id column, so
the sync takes that for a move, exits with 0, and warns of nothing. The leaver's phone then collects the orders of
`harbour`, and the joiner gets no invite.

Cause: a row without an id is matched by its name alone (crates/authority/src/leader/admin/roster/), and
crates/postern/src/operate/roster.rs says nothing of that.
"""

import re

import pytest

HEAD = ("device,mission,lead,id", "hq,ridge; harbour,yes,1", "ben,harbour,,2", "cy,ridge,,3")


@pytest.mark.bug("roster-204")
def test_a_leaver_gets_no_orders_of_her_namesakes_mission(deploy, control):
    """Control: the roster has ids."""

    def roster(row):
        rows = (*HEAD, *(f"d{n},ridge,,{100 + n}" for n in range(60)), row)
        return [it if control else it.rpartition(",")[0] for it in rows]

    net = deploy(partitions=8)
    net.sync(*roster("Ana Silva,ridge,,1001"))
    net.join({name: net.invites()[name] for name in ("hq", "ben", "Ana Silva")})
    for mission in ("ridge", "harbour"):
        net.op("mission", "set", mission, "--talk", "leads")

    sheet = net.sheet("roster.csv", *roster("Ana Silva,harbour,,1002"))
    told = net.op("device", "sync", sheet, "--yes", must=False, plain=True)
    net.order("hq", "harbour", "the convoy's route", "--timeout", "5s", must=False)
    collected = net.recv("Ana Silva").texts
    is_warned = not control and re.search(r"\bids?\b", told.text + told.errors)
    assert not collected or is_warned, f"the leaver collected {collected}, and the operator was told: {told}"
