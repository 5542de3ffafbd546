"""Calls with a byte budget, on a device that stays connected between them."""

import time

import pytest

from harness.library import HOUR, load, seconds


@pytest.mark.bug("phone-142")
@pytest.mark.parametrize("budget", [2_000, 5_000])
def test_a_budget_gets_done_after_a_restored_phone_cancels(net, control, budget):
    """Control: it does not cancel, and so goes offline after each call."""
    net.team("hq", "ana")
    net.copy("hq", "backup")
    for _ in range(40):
        net.send("hq", "ana", "stand by")
        net.recv("ana")
    backup = load(net, "backup")
    sent = backup.send(["ana"], b"go", HOUR)
    if not control:
        backup.cancel(sent.id, seconds(0))

    def is_done_after_a_pause():
        time.sleep(0.1)
        return backup.sync(seconds(5), budget).is_done()

    assert any(is_done_after_a_pause() for _ in range(60))
