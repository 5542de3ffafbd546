"""The app lists the other missions of a worker's lead as hers, and lets her write in them.

Promise (docs/app.md): each of her missions has a conversation. What she writes in this one is called *Delivered*,
reaches none of that mission's workers, and comes to the lead as a private message (docs/missions.md, "Orders").

Cause: a grant names the recipient's missions, and `Device::missions` lists all that any grant names, whether or not
the sender is in them (crates/device-core/src/outbox/queue/orders.rs). The app makes a conversation of each
(crates/app/src/view.rs).
"""

import pytest

from harness.browser import team
from harness.command import wait_for


@pytest.mark.bug("app-7")
def test_she_is_offered_only_her_own_missions(deploy, control):
    net, ana = team(deploy, talk="leads")
    net.add("ben", mission="harbour")
    net.op("mission", "set", "harbour", "--talk", "leads")
    if not control:
        net.op("mission", "join", "harbour", "hq", "--lead")
    ana.lock()
    ana.unlock()
    ana.expect("Up to date.")
    said = ""
    if is_listed := wait_for(lambda: "harbour" in ana.rows(), 8):
        ana.open("harbour")
        ana.write("Harbour team: the bridge is down")
        ana.expect("Sent, not yet delivered")
        came = {desk: [it.get("mission") for it in net.recv(desk).bundles] for desk in ("hq", "ben")}
        ana.shows("Delivered")
        said = f"it shows {ana.text('main')!r}, and the desks got bundles of these missions: {came}"
    assert not is_listed, said
