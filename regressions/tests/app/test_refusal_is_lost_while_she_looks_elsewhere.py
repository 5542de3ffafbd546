"""A message with files that is refused after she has left its conversation is not sent, and she is never told.

She taps Send, sees "Preparing. Keep the app open.", and goes to the list with the app open. Here a photo then
cannot be made smaller. Neither the list nor the conversation says "Not sent" afterwards.

Promise (app/src/page/composer.tsx:18): a sending goes on while she looks at another conversation.

Cause: the refusal is state of the composer (app/src/page/composer.tsx:33, app/src/page/parts.tsx:52-58), which has
gone with the conversation.
"""

import os

import pytest

from harness.browser import team


@pytest.mark.bug("app-12")
def test_she_is_told(deploy, control):
    net, ana = team(deploy)
    video, photo = net.root / "video.mp4", net.root / "broken.jpg"
    video.write_bytes(os.urandom(40 << 20))
    photo.write_bytes(b"\xff\xd8\xff")
    ana.open("hq")
    ana.attach(video, photo)
    ana.type("The dam is breaking")
    ana.tap("Send")
    ana.expect("Preparing")
    if not control:
        ana.back()
    if not ana.shows("Not sent", 30):
        ana.open("hq")
    assert ana.shows("Not sent", 10), f"it shows {ana.text()!r}"
