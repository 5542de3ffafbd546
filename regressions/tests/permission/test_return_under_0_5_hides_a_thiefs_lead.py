"""Under 0.5.0, a stolen key makes ana a lead of her own mission. The owners' rosters, which say nothing of leads, leave
her out for a night and list her again. After the upgrade `revoke --issued-by` finds nothing, and she goes on leading.

Cause: 0.5.0 gave her the part back under the return's issue, and `earlier_grounds`
(crates/authority/src/leader/admin/roster/origins.rs) looked behind that only in filled missions.
"""

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER, time_of_loss, undo_key

OTHERS = ("device,mission,id", "hq,base,E100", "ben,ridge,E341")
LEADS = ("ana,ridge,E217", "cy,ridge,E218")


def thiefs_appointment(net, leads):
    net.enrol(*OTHERS, *LEADS)
    net.op("mission", "set", "ridge", "--talk", "leads")
    net.op("mission", "join", "ridge", "cy", "--lead", "--yes")
    kim = net.add_operator("kim", "admin")
    lost = time_of_loss()
    net.op("mission", "join", "ridge", "ana", "--lead", "--yes", key=kim)
    net.sync(*OTHERS, options=ANY_NUMBER)
    if leads == "back":
        net.sync(*OTHERS, *LEADS, options=ANY_NUMBER)
    return lost


@pytest.mark.bug("permit-810")
@pytest.mark.parametrize("returns_late", [False, True])
def test_a_thiefs_appointment_is_undone_after_a_night_off_the_roster(left_by, returns_late):
    """The owners have appointed cy. With `returns_late`, both come back only after the upgrade."""
    net, lost = left_by("0.5.0", thiefs_appointment, "away" if returns_late else "back")

    def leads() -> int:
        return int(next(it["leads"] for it in net.op("mission", "list").records if it["name"] == "ridge"))

    net.upgrade_stopped()
    if returns_late:
        net.sync(*OTHERS, *LEADS, options=ANY_NUMBER)
    need(leads() == 2, "the return gave no part back")

    undone = undo_key(net, "kim", lost)
    assert leads() == 1 and "ana" in undone.errors, undone
