"""If a second window takes over while a file is being prepared, the first can send nothing more in that conversation.

Once it has the app back, it says "Preparing. Keep the app open." for good, and Send does nothing, for texts too.
Only closing or locking the app helps, which it tells her not to do.

Promise (docs/app.md): each contact has a conversation, with texts and files.

Cause: `stop` ends the worker and leaves its requests unanswered (app/src/page/engine.ts). So the draft's `stored`
is never cleared (app/src/page/composer.tsx:50), and that bars each sending (composer.tsx:62).
"""

import os

import pytest

from harness.browser import team
from harness.command import need, wait_for


@pytest.mark.bug("app-12")
def test_she_can_write_again(deploy, control):
    net, ana = team(deploy)
    video = net.root / "video.mp4"
    video.write_bytes(os.urandom(60 << 20))
    ana.run("it.first = page; it.second = await context.newPage(); await it.second.goto($[0])", ana.url)
    ana.open("hq")
    ana.attach(video)
    ana.tap("Send")
    ana.expect("Preparing")
    if control:
        need(wait_for(lambda: "Preparing" not in ana.text(), 90), "it is still preparing")
    for window in ("second", "first"):
        ana.run(f"it.page = it.{window}")
        ana.tap("Use it here")
        ana.unlock()
        ana.expect("Up to date.")
    ana.open("hq")
    wait_for(lambda: "Preparing" not in ana.text(), 20)
    if "Add these files again" in ana.text():
        ana.tap("Leave these files out")
    ana.type("We need water")
    ana.tap("Send")
    assert wait_for(lambda: "We need water" in ana.messages(), 25), f"it shows {ana.text()!r}"
