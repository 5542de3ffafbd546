"""The app of 0.6.0 has set a message with a file aside, since it may be too old, and is then updated."""

import os
import shutil

import pytest

from harness.browser import team
from harness.command import need, released, wait_for
from harness.machines import let_hours_pass


@pytest.mark.heavy
def test_one_tap_sends_it_with_its_file(deploy, tmp_path, monkeypatch):
    old, new, site = released("app-0.6.0").parent, os.environ["POSTERN_APP"], tmp_path / "site"
    need(old.exists(), "run `tools/build-releases app-0.6.0`")
    shutil.copytree(old, site)
    monkeypatch.setenv("POSTERN_APP", str(site))
    net, ana = team(deploy)
    ana.go_offline()
    ana.lock()
    ana.unlock()
    ana.open("ridge")
    (net.root / "list.txt").write_text("40 tents")
    ana.attach(net.root / "list.txt")
    ana.write("We need water")
    ana.close()
    let_hours_pass(net, 8 * 24, "hq")
    ana.come_online()
    ana.start()
    ana.unlock()
    ana.expect("Not sent: ridge")

    shutil.rmtree(site)
    shutil.copytree(new, site, copy_function=shutil.copy)
    ana.run("await page.evaluate(async () => (await navigator.serviceWorker.ready).update().then(() => {}))")
    ana.expect("A new version is ready")
    ana.tap("Update now")
    ana.run("await page.getByText($[0]).waitFor()", "Postern is locked")
    ana.unlock()
    assert ana.shows("Not sent: ridge"), ana.text()
    ana.open("ridge")
    ana.tap("Send it now")
    saved = net.root / "saved"

    def has_come():
        net.dev("hq", "recv", "--save", saved, "--timeout", "3s", must=False)
        return sorted(file.read_text() for file in saved.glob("*")) == ["40 tents", "We need water"]

    assert wait_for(has_come, 30), ana.text()
    ana.back()
    assert "Not sent" not in ana.text()
