"""A rule that a stolen key set under 0.4.0 stays in force after `revoke --issued-by`, if a good key has since moved
the mission's end.

The command runs on 0.5.0, and says *committed*. It does not say that it has passed over a rule, though the audit
has the thief's `mission set`. docs/upgrading.md tells the operator to look for such rules by hand, but
docs/respond-to-a-theft.md and the known issues do not.

Promise: `revoke --issued-by --since` closes all that a key touched, rules too.

Cause: entries of 0.4.0 are replayed without `keeps_talk_issue`
(crates/authority/src/state/directory/difference.rs), so `is_rule_hit`
(crates/authority/src/leader/admin/issued_by/undo.rs) finds only the good key.
"""

import time

import pytest

from harness.command import need, utc
from harness.missions import time_of_loss, undo_key

DAY = 86_400


def thiefs_rule(net, end):
    net.add("ana", "eve")
    net.op("mission", "set", "ridge", "--talk", "leads", "--until", utc(time.time() + 10 * DAY))
    kim = net.add_operator("kim", "admin")
    lost = time_of_loss()
    net.invite("spare", key=kim)
    net.op("mission", "set", "ridge", "--talk", "all", key=kim)
    if end == "end-moved":
        net.op("mission", "set", "ridge", "--until", utc(time.time() + 20 * DAY))
    return lost


@pytest.mark.bug("permit-215")
def test_issued_by_closes_a_rule_from_before_the_upgrade(left_by, control):
    net, lost = left_by("0.4.0", thiefs_rule, "untouched" if control else "end-moved")
    net.upgrade_stopped()

    undone = undo_key(net, "kim", lost)
    need(undone.last.get("state") == "committed", undone)
    net.send("ana", "eve", "secret", "--timeout", "6s", must=False)
    assert not net.recv("eve").texts, "the thief's `--talk all` is still in force"
