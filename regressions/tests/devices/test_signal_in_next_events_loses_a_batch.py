"""In Python, an exception from a signal's handler in `next_events` loses the batch that the call has taken.

The application catches it, as for an alarm or a Ctrl-C that ends one step, and goes on. Its next confirmation erases
the batch, which it has never seen.

Promise (crates/ffi/python/postern/__init__.py): waits take signals. P5: no gap without a notice.

Cause: only the wait is safe. A signal that comes while the native call takes the events, or while the binding converts
them, raises before they are returned. They count as shown all the same.
"""

import pytest

from harness.command import need
from harness.library import load, seconds, send_all

BUNDLES = 1_500
APP = """
device = postern.Device.load(sys.argv[1])
device.sync(timedelta(seconds=60))
def alarm(_, frame):
    # It raises once, and only within the call, however slow the machine is.
    if frame.f_code.co_name == "read" and "_native" in frame.f_code.co_filename:
        signal.signal(signal.SIGALRM, lambda *_: None)
        if sys.argv[2] == "raises":
            raise TimeoutError
signal.signal(signal.SIGALRM, alarm)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
handled = 0
while True:
    try:
        events = device.next_events(timedelta(0))
    except TimeoutError:
        continue
    if not events:
        break
    if bundles := [event for event in events if event.is_bundle()]:
        handled += len(bundles)
        device.confirm(bundles[-1].number)
signal.setitimer(signal.ITIMER_REAL, 0)
print(handled)
"""


@pytest.mark.bug("phone-311")
def test_each_bundle_is_handled_or_comes_again(net, control):
    net.team("hq", "ana")
    hq = load(net, "hq")
    hq.sync(seconds(30))
    send_all(hq, ((["ana"], b"An order") for _ in range(BUNDLES)))
    handled = net.app("ana", APP, "returns" if control else "raises")
    need(handled.isdigit(), "the application has failed")
    assert int(handled) + len(net.recv("ana").bundles) == BUNDLES
