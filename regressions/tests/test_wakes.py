"""When relays wake a phone again."""

import time

import pytest

from harness.command import need
from harness.library import bundles, load, seconds
from harness.links import wake_calls


@pytest.mark.bug("phone-124")
@pytest.mark.parametrize("answers_after", [0, 2])
def test_a_phone_with_failover_that_has_collected_is_woken_for_new_mail_only(net, control, answers_after):
    calls = wake_calls(net, answers_after)
    net.pair("hq", "ana")
    ana = load(net, "ana")
    ana.set_failover(not control)
    ana.set_wake_token("one")
    ana.sync(seconds(20))
    net.send("hq", "ana", "advance")
    calls.get(timeout=60)
    need(ana.sync(seconds(20)).is_done(), "not collected")
    ana.confirm(bundles(ana)[-1].number)
    time.sleep(8)
    assert calls.empty()
    net.send("hq", "ana", "withdraw")
    calls.get(timeout=60)
