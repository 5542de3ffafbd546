"""After 16 key rotations, a phone on a small byte budget never gets its mail, so that it would expire.

Promise: P1, and "Any budget moves something" in docs/device-library.md.

Cause: every Welcome repeats the card of each signing key in force but the first, 106 bytes apiece
(`needless_through`, crates/wire/src/signed.rs). The phone counts those as news that will not come again
(crates/device-core/src/links/link.rs). So it leaves mail to a shorter greeting, which never comes
(crates/device-core/src/budget.rs), and gives no credit. Simulator seeds 2900039689 and 2620003543.
"""

import pytest

from harness.command import need
from harness.library import bundles, load, seconds


@pytest.mark.bug("phone-203")
def test_the_smallest_budget_brings_mail_after_many_key_rotations(net, control):
    net.pair("hq", "ana")
    for _ in range(0 if control else 16):
        net.op("authority", "rotate-key", "--root-key", net.root_key, "--timeout", "60s")
    net.settle()
    # So the phone has all the news.
    need(net.recv("ana").code == 0, "the phone did not catch up")
    net.send("hq", "ana", "move at dawn")

    got, costs = [], []
    while not got and len(costs) < 10:
        ana = load(net, "ana")
        ana.sync(seconds(20), 1)
        got, costs = bundles(ana), [*costs, ana.status().traffic_bytes]
        ana.close()
    need(got or net.recv("ana").texts == ["move at dawn"], "it does not come without a budget either")
    assert got, f"ten calls moved nothing, and cost {costs} bytes"
