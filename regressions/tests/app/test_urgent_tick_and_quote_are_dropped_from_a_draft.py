"""After a look at another conversation, a draft has its text, but is no longer urgent and no longer a reply.

Promise (docs/app.md): an urgent message stands out until it is acknowledged, and `reply_to` names what a message
answers.

Cause: only the text and the files are in `drafts` (app/src/page/composer.tsx:11-19). The tick (composer.tsx:31) and
the quote (app/src/page/conversation.tsx:56) are state of components that go with the conversation.
"""

import json

import pytest

from harness.browser import team
from harness.command import need


@pytest.mark.bug("app-6")
@pytest.mark.parametrize("field", ["ask_ack", "reply_to"])
def test_the_draft_goes_as_she_made_it(deploy, control, field):
    net, ana = team(deploy)
    net.send("hq", "ana", "Is the north road open?")
    ana.open("hq")
    ana.expect("Is the north road open?")
    ana.tap("Reply")
    ana.type("No, it is mined")
    ana.run("await page.getByLabel('Urgent').check()")
    if not control:
        ana.open("ridge")
        ana.open("hq")
    need(ana.run("return page.locator('textarea').inputValue()") == "No, it is mined", "the text is gone too")
    ana.tap("Send")
    ana.expect("Sent, not yet delivered")
    [payload] = net.recv("hq").texts
    assert payload.startswith("{") and json.loads(payload).get(field), f"hq got {payload!r}"
