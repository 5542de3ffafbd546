"""A phone queues a backlog for someone whose phone has been replaced, and reboots. Each `sync` has the smallest
budget, and a device that is loaded anew. No bundle ever leaves or ends.

Promise: "Any budget moves something" (docs/device-library.md).

Cause: each copy needs two rounds of questions, whose answers are not stored, and the whole backlog's first round went
ahead of any second (crates/device-core/src/outbox/fate/asker.rs). Control: the device stays loaded.
"""

import time

import pytest

from harness.command import need
from harness.machines import Machines

COUNT = 30
QUEUE = """
device = postern.Device.load(sys.argv[1], postern.Options(proxy=sys.argv[2]))
print(*(device.send(["ben"], b"report", timedelta(hours=1)).id for _ in range(int(sys.argv[3]))))
device.close()
"""
SYNC = """
home, stays_loaded, *bundles = sys.argv[1:]
device = postern.Device.load(home, None)
for _ in range(3 * len(bundles)):
    device.sync(timedelta(seconds=10), 1)
    states = {device.deliveries(it)[0].state.name for it in bundles}
    if "QUEUED" not in states:
        break
    if stays_loaded == "False":
        device.close()
        device = postern.Device.load(home, None)
print(*states)
"""


@pytest.mark.bug("phone-440")
@pytest.mark.parametrize(("queued_in", "state"), [("first", "ACCEPTED"), ("second", "IN_DOUBT")])
def test_the_smallest_budgets_decide_a_rebooted_phones_backlog(deploy, control, queued_in, state):
    net = deploy(partitions=8)
    phone = Machines(net, "ana")
    phone.boot("first")
    net.pair("ana", "ben")
    net.send("ana", "ben", "hello")
    net.recv("ben")
    net.replace_phone("ben", "ben2")
    time.sleep(6)

    phone.boot(queued_in)
    bundles = net.app("ana", QUEUE, f"http://{net.address()}", COUNT).split()
    need(len(bundles) == COUNT, "the backlog was not queued")
    phone.boot("third")
    assert net.app("ana", SYNC, control, *bundles) == state
