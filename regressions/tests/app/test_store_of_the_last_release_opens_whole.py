"""The app of 0.5.0 has read, unread and unsent messages and files, and is updated while it is offline."""

import os
import shutil
from pathlib import Path

import pytest

from harness.browser import team
from harness.command import need, released
from harness.deployment import RELAYS
from harness.files import make_file, recv_files

KEPT = {
    "ridge": ["Advance", "Halt", "On our way"],
    "hq": ["See the map", "map.bin", "Sent before", "Written offline", "photo.bin", "With a photo"],
    "ben": ["Not read yet"],
}


@pytest.mark.heavy
def test_the_updated_app_has_all_and_sends_what_had_waited(deploy, tmp_path, monkeypatch):
    old, new, site = released("app-0.5.0").parent, os.environ["POSTERN_APP"], tmp_path / "site"
    need(old.exists(), "run `tools/build-releases app-0.5.0`")
    shutil.copytree(old, site)
    monkeypatch.setenv("POSTERN_APP", str(site))
    net, ana = team(lambda **options: deploy(released("0.5.0"), partitions=8, **options), "ben")
    net.order("hq", "ridge", "Advance")
    net.order("hq", "ridge", "Halt", "--urgent", "--ask-ack")
    net.send("hq", "ana", "See the map", "--attach", make_file(net, "map.bin"))
    ana.open("ridge")
    ana.expect("Halt")
    ana.write("On our way")
    ana.open("hq")
    ana.expect("map.bin")
    ana.write("Sent before")
    net.send("ben", "ana", "Not read yet")
    ana.back()
    ana.expect("Not read yet")
    ana.go_offline()
    ana.open("hq")
    ana.write("Written offline")
    photo = make_file(net, "photo.bin")
    ana.attach(photo)
    ana.write("With a photo")
    ana.back()
    net.send("hq", "ana", "Waited at the relays")

    net.upgrade(RELAYS)
    net.settle()
    shutil.rmtree(site)
    shutil.copytree(new, site, copy_function=shutil.copy)
    ana.run("await page.evaluate(async () => (await navigator.serviceWorker.ready).update().then(() => {}))")
    ana.expect("A new version is ready")
    ana.tap("Update now")
    ana.run("await page.getByText($[0]).waitFor()", "Postern is locked")
    ana.unlock()

    for conversation, texts in KEPT.items():
        ana.open(conversation)
        assert all(ana.shows(text, where="main") for text in texts), ana.text("main")
    ana.come_online()
    ana.open("hq")
    assert ana.shows("Waited at the relays", 60)
    ana.back()
    ana.expect("Up to date.")
    heard = recv_files(net, "hq", "30s")
    assert sorted(heard.texts) == ["On our way", "Sent before", "With a photo", "Written offline"]
    assert [Path(it["path"]).read_bytes() for it in heard.of("file") if it["name"] == photo.name] == [
        photo.read_bytes()
    ]
