"""An application that listens again after its listener has failed loses the batch that it failed on.

The listener raises, as when its database is busy, and hears `listener_failed`. The application calls `listen` again.
The next order's confirmation then erases the earlier ones, which it never stored. Their sender hears *delivered*.

Promise (`help(postern.Listener)`): an exception ends the listening, so that no later confirmation can erase what was
not handled. P5: no gap without a notice.

Cause: the batch counts as shown once it is taken (crates/ffi/src/listening.rs, `listen`). Nothing puts it back when the
listener fails, and nothing refuses another reader or a later confirmation. Only a new `load` shows it again.
"""

import contextlib

import postern
import pytest

from harness.command import need, wait_for
from harness.library import load, seconds


@pytest.mark.bug("phone-310")
def test_each_order_is_handled_or_comes_again(net, control):
    net.team("hq", "ana")
    orders = [f"Order {number}" for number in range(4)]
    for order in orders[:3]:
        net.send("hq", "ana", order)
    stored, errors = [], []

    class Listener(postern.Listener):
        def on_events(self, events):
            for event in events:
                if event.is_bundle():
                    if not errors:
                        raise OSError("the database is busy")
                    stored.append(event.payload.decode())
                    ana.confirm(event.number)

        def on_error(self, error):
            errors.append(error)

    ana = load(net, "ana")
    ana.sync(seconds(30))
    ana.listen(Listener())
    need(wait_for(lambda: errors, 30), "the listener did not fail")
    if control:
        ana.close()
        ana = load(net, "ana")
    listening = ana.listen(Listener())
    ana.follow()
    net.send("hq", "ana", orders[3])
    need(wait_for(lambda: orders[3] in stored, 30), stored)
    listening.cancel()
    ana.close()
    assert stored + net.recv("ana").texts == orders


@pytest.mark.bug("phone-401")
def test_outcomes_files_and_a_revocation_come_again_too(net, control):
    """Control: the first listener fails on nothing."""
    net.team("hq", "ana")
    (net.root / "map.pdf").write_bytes(bytes(500_000))
    net.send("ana", "hq", "A report")
    net.recv("hq")
    net.send("hq", "ana", "The map", "--attach", net.root / "map.pdf")
    handled, errors = [], []

    class Listener(postern.Listener):
        def on_events(self, events):
            if not errors and not control:
                raise OSError("the database is busy")
            handled.extend(events)

        def on_error(self, error):
            errors.append(error)

    ana = load(net, "ana")
    ana.sync(seconds(30))
    net.op("revoke", "--device", "ana", "--yes")
    with contextlib.suppress(postern.PosternError):
        ana.sync(seconds(30))
    listening = ana.listen(Listener())
    if not control:
        need(wait_for(lambda: errors, 30), "the listener did not fail")
        listening = ana.listen(Listener())

    def missing():
        kinds = ["is_bundle", "is_state_changed", "is_file", "is_revoked"]
        return [kind for kind in kinds if not any(getattr(event, kind)() for event in handled)]

    wait_for(lambda: not missing(), 20)
    listening.cancel()
    assert not missing()
