"""The server that is written with the Python binding. It prints each report, and then confirms it."""

import sys
from base64 import b64encode
from datetime import timedelta

from postern import Device

device = Device.load(sys.argv[1])
device.follow()
while True:
    bundles = [event for event in device.next_events(timedelta(seconds=60)) if event.is_bundle()]
    if bundles:
        sys.stdout.writelines(
            f'{{"event":"bundle","number":{it.number},"from":"{it.sender}","seq":{it.seq},'
            f'"urgent":{str(it.urgent).lower()},"payload_base64":"{b64encode(it.payload).decode()}"}}\n'
            for it in bundles
        )
        sys.stdout.flush()
        device.confirm(bundles[-1].number)
