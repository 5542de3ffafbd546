"""She deletes a conversation, and one of its messages still shows there, as the quote of her draft.

Promise (app/texts/en.json, `forget.warning`): its messages are deleted from this phone.

Cause: the draft had its own copy of what it answers (app/src/page/drafts.ts).
"""

import pytest

from harness.browser import team


@pytest.mark.bug("app-21")
def test_the_quote_goes_and_her_text_stays(deploy, control):
    net, ana = team(deploy)
    net.send("hq", "ana", "Take the north road")
    ana.open("hq")
    ana.expect("Take the north road")
    if not control:
        ana.tap("Reply")
    ana.type("We are on our way")
    ana.delete_conversation()
    ana.open("hq")
    assert "north road" not in ana.text()
    assert ana.run("return page.locator('textarea').inputValue()") == "We are on our way"
