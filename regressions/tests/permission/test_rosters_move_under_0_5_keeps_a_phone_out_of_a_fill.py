"""Under 0.5.0 a roster moves ana out of an ordinary mission. After the upgrade that mission gets `--members` for her
zone. She is left out of it and of its orders, with no word, and no roster that states her zone brings her in.

Promise: docs/missions.md: such a mission "keeps itself filled with every device that is in any mission". Only
`mission join` and `mission leave` make exceptions, and docs/upgrading.md names no other.

Cause: a leaving from before 0.6.0 has no kind, and so counts as an exception (`take_leaving`,
crates/authority/src/state/directory/holds.rs), although the audit says that a sync made it.
"""

import pytest

from harness.missions import ANY_NUMBER, filled, order_gets_to

OTHERS = ("device,mission,zone", "hq,base,north", "ben,staff,north")
MOVED = (*OTHERS, "ana,ridge,north")


def member_of_staff(net, ana):
    net.enrol(*OTHERS, "ana,staff,north")
    if ana == "moved":
        net.sync(*MOVED, options=ANY_NUMBER)


@pytest.mark.bug("permit-321")
def test_a_fill_takes_in_one_whom_an_old_roster_had_moved(left_by, control):
    """Control: she is moved after the upgrade."""
    net, _ = left_by("0.5.0", member_of_staff, "stays" if control else "moved")
    net.upgrade_stopped()
    net.sync(*MOVED, options=ANY_NUMBER, meant=True)

    filled(net, "staff", "zone:north")
    net.sync(*MOVED, options=ANY_NUMBER, meant=True)
    assert order_gets_to(net, "hq", "staff", "ana", patience="20s")
