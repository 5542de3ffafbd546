"""A leaving that exits with 3, and is typed again as the manual says, reports that nobody has left and no edge has
ended.

If the first run times out before its answer, as a sync does while one relay hangs, no run ever says who left or how
many edges ended. The leaving itself is in force.

Promise: a command that exits with 3 is repeated, and its answer says what was done.

Cause: the repeat counts only what is left to do (crates/authority/src/leader/admin/roster/roster_sync.rs). The
first attempt is told its plan, but does not print it when it gives up (crates/operator/src/client.rs).
"""

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER

ROSTER = ("device,mission", "hq,ridge", "ben,ridge")


@pytest.mark.bug("permit-212")
def test_some_answer_counts_the_edges_of_a_repeated_sync(net, control):
    net.team("hq", "ana", "ben")
    net.nodes.freeze("west-0")
    answers = []
    if not control:
        answers.append(net.sync(*ROSTER, options=(*ANY_NUMBER, "--timeout", "1s"), must=False))
        need(answers[0].code == 3, answers)
    answers.append(net.sync(*ROSTER, options=ANY_NUMBER))
    assert any(it.last.get("ended") == 4 for it in answers), f"four edges have ended, and no answer says so: {answers}"
