"""A nightly job's roster is held up in a blackout. An admin then takes a phone out of its mission, and the job's next
try puts it back. The job tries for as long as it exits with 3, as the manual says.
"""

import pytest

from harness.command import need
from harness.outages import ORDERS, PENDING, ask, power_cut, relays_return


@pytest.mark.heavy
@pytest.mark.bug("restore-640")
@pytest.mark.parametrize("way", ["roster", "leave", "held-up leave", "held-up roster"])
def test_held_up_roster_undoes_a_later_leaving(deploy, control, way):
    """Control: the job's roster has the leaver out too."""
    net = deploy(partitions=8)
    newer = ["device,mission,employee id", "ana,ridge,E100", *(f"d{n},harbour,E2{n:02}" for n in range(60))]
    older = [*newer, "ben,ridge,E101"]
    net.sync(*older)
    net.join({name: net.invites()[name] for name in ("ana", "ben")})
    for mission in ("ridge", "harbour"):
        net.op("mission", "set", mission, "--talk", "all")
    net.order("ana", "ridge", ORDERS)

    def take_out(timeout):
        if way.endswith("roster"):
            return net.sync(*newer, options=("--timeout", timeout), must=False)
        return ask(net, "mission", "leave", "ridge", "ben", timeout=timeout)

    def job(timeout):
        return net.sync(*(newer if control else older), options=("--timeout", timeout), must=False)

    power_cut(net)
    need(job("4s").code == PENDING, "it is not held up")
    if way.startswith("held-up"):
        need(take_out("4s").code == PENDING, "it is not held up")
    relays_return(net)
    if way != "held-up roster":
        need(take_out("4s").code in (0, PENDING), "it is refused")
    tried = job("8s")
    assert net.recv("ben", "8s").texts == []
    assert take_out("60s").code == 0, net.advice()
    if tried.code == PENDING:
        job("15s")
    # `status` shows the job's refusal until then.
    net.op("device", "dismiss-roster", must=False)
    net.settle()
    assert net.recv("ben", "3s").texts == []
