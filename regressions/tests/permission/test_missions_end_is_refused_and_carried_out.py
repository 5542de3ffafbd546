"""`mission set --until` exits with 2, "the mission's end has passed", and yet that very command has ended the mission.

Silent custodians keep the answer back past the date, and the command asks again by itself. `plan` in
crates/authority/src/leader/admin/missions/mod.rs checks the date before anything looks whether the change is in force.
"""

import time

import pytest

from harness.command import utc


@pytest.mark.bug("permit-714")
def test_a_missions_end_that_is_refused_is_not_carried_out(deploy, control):
    net = deploy(per_zone=3)
    net.team(*(f"phone{n}" for n in range(12)))
    if not control:
        net.nodes.freeze("north-0", "north-1", "west-0", "west-1")
    answer = net.op("mission", "set", "ridge", "--until", utc(time.time() + 3), "--timeout", "60s", must=False)

    until = next(it["until"] for it in net.op("mission", "list").records if it["name"] == "ridge")
    assert (answer.code in (0, 3)) == (until is not None), f"{answer}, and the mission's end is {until}"
