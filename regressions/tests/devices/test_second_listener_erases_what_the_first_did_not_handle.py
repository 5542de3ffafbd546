"""An application that listens again after its listener has failed loses the batch that it failed on.

The listener raises, as when its database is busy, and hears `listener_failed`. The application calls `listen` again.
The next order's confirmation then erases the earlier ones, which it never stored. Their sender hears *delivered*.

Promise (`help(postern.Listener)`): an exception ends the listening, so that no later confirmation can erase what was
not handled. P5: no gap without a notice.

Cause: the batch counts as shown once it is taken (crates/ffi/src/listening.rs, `listen`). Nothing puts it back when the
listener fails, and nothing refuses another reader or a later confirmation. Only a new `load` shows it again.
"""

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
