"""Under 0.5.0 a roster puts ana in another zone's filled mission, and a later one leaves her out altogether. After the
upgrade a roster lists her again, in `ridge` only. She is back in the filled mission, gets its orders, and gives them if
she had led it. No later roster ends that. It is the same if she had come back before the upgrade.

Promise: docs/upgrading.md: the first sync is to "end each membership in a self-filling mission that an earlier roster
gave and this one lacks, also a lead's".

Cause: each leaving that 0.5.0 logged together with the roster's counts as a reservation, as if an operator had named
her (`take_leaving`, crates/authority/src/state/directory/holds.rs). Her return makes it a reinstatement, and
`is_from_roster` is false of those (crates/authority/src/leader/admin/roster/origins.rs).
"""

import pytest

from harness.missions import ANY_NUMBER, filled, order_gets_to

OTHERS = ("device,mission,zone,lead,employee id", "hq,base,north,,E71", "ben,ridge,north,,E52")
PLAIN = (*OTHERS, "ana,ridge,south,,E93")
LEADING, LISTED = (*PLAIN, "ana,alerts,south,yes,E93"), (*PLAIN, "ana,alerts,south,,E93")
PASTS = {
    "leads": [LEADING],
    "led-and-left": [LEADING, OTHERS],
    "listed": [LISTED],
    "left-and-returned": [LISTED, OTHERS, LISTED],
}


def sync_each(net, rosters):
    for roster in rosters:
        net.sync(*roster, options=ANY_NUMBER)


def rosters_place(net, past):
    net.enrol(*PLAIN)
    filled(net, "alerts", "zone:north")
    sync_each(net, PASTS[past])


@pytest.mark.bug("permit-320")
def test_a_rehired_leaver_does_not_lead_again(left_by, control):
    """Control: she leaves after the upgrade."""
    net, _ = left_by("0.5.0", rosters_place, "leads" if control else "led-and-left")
    net.upgrade_stopped()
    sync_each(net, [OTHERS, PLAIN, PLAIN] if control else [PLAIN, PLAIN])
    assert not order_gets_to(net, "ana", "alerts", "ben")


@pytest.mark.bug("permit-320")
def test_a_roster_ends_the_place_of_one_who_was_once_off_it(left_by, control):
    """Control: she was never off the roster."""
    net, _ = left_by("0.5.0", rosters_place, "listed" if control else "left-and-returned")
    net.upgrade_stopped()
    sync_each(net, [PLAIN, PLAIN])
    assert not order_gets_to(net, "hq", "alerts", "ana")
