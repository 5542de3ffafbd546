"""A gateway's consumer that follows docs/http.md drops every received file, and all but one outcome of each order.

The manual says: "To lose and repeat nothing: ... Store each event and file before you confirm it, and drop those
whose `id` you have already." A `file` event has its bundle's `id`, so it is dropped. Its confirmation then erases
the photo, and the sender hears `delivered`. An order's outcomes share one `id` too, so the desk never learns who
missed it. No fault is needed.

Promise: docs/http.md, "To lose and repeat nothing".

Cause: docs/http.md took `id` for an event's own, and events had none. Control: the consumer drops only an event that
it has whole, but for its number.
"""

import os
import re
import time
from pathlib import Path

import pytest

from harness.command import ROOT, need
from harness.servers import Gateway

RULE = r"Store each event and file before you confirm it, and drop those whose `(\w+)` you have already."


@pytest.mark.bug("http-5")
def test_a_consumer_that_obeys_the_manual_loses_nothing(net, control):
    net.team("desk", "ana", "ben")
    desk = Gateway(net, "desk")
    desk.must("/v1/bundles", {"to": ["ana", "ben"], "message": {"text": "Report"}, "valid_for_seconds": 3600})
    need(net.recv("ana").texts == net.recv("ben").texts == ["Report"], "the order did not come")
    photo = os.urandom(200_000)
    (net.root / "photo.jpg").write_bytes(photo)
    net.send("ana", "desk", "The bridge", "--attach", net.root / "photo.jpg")

    [field] = re.findall(RULE, Path(ROOT, "docs/http.md").read_text())
    given, stored, photos, end = [], {}, [], time.monotonic() + 30
    while (given.count("outcome") < 2 or "file" not in given) and time.monotonic() < end:
        for event in desk.must("/v1/events?wait=1")["events"]:
            number = event.pop("number")
            given.append(event["event"])
            key = str(event) if control else event[field]
            if key not in stored:
                stored[key] = event
                if event["event"] == "file":
                    photos.append(desk.raw(event["path"])[1])
            desk.must("/v1/confirm", {"number": number})
    need(given.count("outcome") == 2 and "file" in given, given)

    told = [event["state"] for event in net.recv("ana").of("file_outcome")]
    outcomes = sorted(event["to"] for event in stored.values() if event["event"] == "outcome")
    has_photo = photos == [photo]
    assert (has_photo, outcomes) == (True, ["ana", "ben"]), f"Ana is told {told} of her photo"
