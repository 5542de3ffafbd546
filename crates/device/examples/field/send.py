"""Sends bundles in batches, and prints the seconds until the last was accepted."""

import sys
import time
from datetime import timedelta

from postern import Device, Outgoing, State

device, count, hour = Device.load(sys.argv[1]), int(sys.argv[2]), timedelta(hours=1)
start = time.monotonic()
device.follow()
for _ in range(count // 5000):
    sent = device.send_all([Outgoing(to=["sink"], payload=bytes(256), valid_for=hour) for _ in range(5000)])
assert device.wait_accepted(sent[-1].id, hour)[0].state == State.ACCEPTED
print(time.monotonic() - start)
