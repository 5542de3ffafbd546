"""A restore brings back the mark of a revocation that was long committed, and `status` has the new phone revoked.

A backup, such as the daily one, is taken while `revoke --device ben` is held up. The operator repeats it, it
commits, and ben gets a new phone. After a later restore from that backup, the relays give back both. But all
deliveries stay closed, and `status` says that the authority "could not do" the revocation, and to "repeat that
now". Whoever does so revokes ben's new phone for good, and destroys its accepted mail. 0.4.0 guarded against this
with a card (`RequestIsJudged`), which 0.5.0 has dropped.

Cause: `Change::LiftBrake` (crates/authority/src/state/mod.rs) leaves nothing that relays save, and `held_up` (:314)
does not compare a mark with the revocations that came back.
"""

import pytest

from harness.command import need, wait_for
from harness.outages import PENDING, ask, power_cut, relays_return, with_orders_for_ben


@pytest.mark.bug("restore-204")
def test_restore_revives_a_settled_held_up_revocation(deploy, control):
    """Control: the backup is from before the power cut."""
    net, words = with_orders_for_ben(deploy), ("revoke", "--device", "ben")
    before = net.backup("before")
    power_cut(net)
    need(ask(net, *words).code == PENDING, "it is not held up")
    relays_return(net)
    amid = net.backup("amid")
    need(ask(net, *words, timeout="60s").code == 0, "the repeat is not committed")
    net.settle()
    net.replace_phone("ben", "new-ben")
    net.recv("ana")
    net.send("ana", "ben", "new orders")

    net.restore(before if control else amid)
    need(wait_for(lambda: net.is_well() or "repeat that now" in net.advice(), 60, 1), "the restore goes on")
    if "repeat that now" in (advice := net.advice()):
        ask(net, *words, timeout="60s")
    elif "resume-deliveries" in advice:
        ask(net, "authority", "resume-deliveries")
    assert net.recv("new-ben").texts == ["new orders"], advice
