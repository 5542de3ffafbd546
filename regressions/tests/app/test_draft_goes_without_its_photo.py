"""A change of language locks the app and drops a draft's file. One tap then sends the text without it.

Cause: the page was loaded again for a language, and a draft that lacked files could be sent like any other.
"""

import pytest

from harness.browser import team
from harness.files import make_file


def draft(deploy):
    net, ana = team(deploy)
    ana.open("hq")
    ana.attach(make_file(net))
    ana.type("The way is marked")
    return net, ana


@pytest.mark.bug("app-978")
def test_a_change_of_language_keeps_the_app_open_and_the_draft_whole(deploy, control):
    net, ana = draft(deploy)
    ana.back()
    ana.tap("Settings")
    if not control:
        ana.run("await page.getByLabel('Language').selectOption('fr')")
        assert ana.shows("À jour."), ana.text()
    ana.run("await page.keyboard.press('Escape')")
    ana.open("hq")
    ana.run("await page.locator('.composer .main').click(); await page.locator('.own .tone-sent').waitFor()")
    assert [len(it["files"]) for it in net.recv("hq").bundles] == [1]


@pytest.mark.bug("app-978")
def test_a_draft_that_has_lost_its_file_goes_only_once_she_leaves_that_out(deploy, control):
    """Control: she adds it again."""
    net, ana = draft(deploy)
    ana.lock()
    ana.unlock()
    ana.open("hq")
    if control:
        ana.attach(net.root / "map.bin")
    else:
        ana.write("The way is marked")
        assert (ana.messages(), "add its files again" in ana.text()) == ([], True), ana.text()
        ana.tap("Leave these files out")
    ana.tap("Send")
    ana.expect("Sent, not yet delivered")
    assert [len(it.get("files", [])) for it in net.recv("hq").bundles] == [control]
