"""A phone that stays connected. Each line of its input is a bundle to send, and it prints what comes."""

import hashlib
import json
import sys
import threading
from datetime import timedelta
from pathlib import Path

from postern import Device, FileState


def send_lines(device: Device) -> None:
    for line in sys.stdin:
        bundle = json.loads(line)
        device.send(payload=Path(bundle.pop("path")).read_bytes(), valid_for=timedelta(days=1), **bundle)


def tell(content: bytes, urgent: bool = False) -> None:
    print(json.dumps([hashlib.sha256(content).hexdigest(), urgent]), flush=True)


def print_events(device: Device, saved: Path) -> None:
    for event in device.next_events(timedelta(seconds=1)):
        if event.is_caught_up():
            tell(b"caught up")
        elif event.is_bundle():
            tell(event.payload, event.urgent)
            device.confirm(event.number)
        elif event.is_file() and event.file.state == FileState.DELIVERED:
            device.save_file(event.file.number, str(saved))
            tell(saved.read_bytes())


def main(home: str) -> None:
    device = Device.load(home)
    device.follow()
    tell(b"started")
    has_ended = threading.Event()

    def receive() -> None:
        while not has_ended.is_set():
            print_events(device, Path(f"{home}.saved"))

    threading.Thread(target=receive).start()
    send_lines(device)
    has_ended.set()


if __name__ == "__main__":
    main(sys.argv[1])
