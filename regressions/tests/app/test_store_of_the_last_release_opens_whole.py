"""An earlier release's app has read, unread and unsent messages and files. The present one takes its store over."""

import base64
import os
import re
import shutil
from pathlib import Path

import pytest

from harness.browser import Phone, team
from harness.command import need, released
from harness.deployment import RELAYS
from harness.files import make_file, recv_files

KEPT = {
    "ridge": ["Advance", "Halt", "On our way"],
    "hq": ["See the map", "map.bin", "Sent before", "Written offline", "photo.bin", "With a photo"],
    "ben": ["Not read yet"],
}
STORE_FILES = ("postern.0", "postern.1")
READ = """
return page.evaluate(async (name) => {
  const file = await (await (await navigator.storage.getDirectory()).getFileHandle(name)).getFile();
  return btoa(Array.from(new Uint8Array(await file.arrayBuffer()), (it) => String.fromCharCode(it)).join(""));
}, $[0]);
"""
WRITE = """
await page.evaluate(async ([name, bytes]) => {
  const file = await (await navigator.storage.getDirectory()).getFileHandle(name, { create: true });
  const stream = await file.createWritable();
  await stream.write(Uint8Array.from(atob(bytes), (it) => it.charCodeAt(0)));
  await stream.close();
}, $);
"""


def app_of(release):
    folder = released(f"app-{release}").parent
    need(folder.exists(), f"run `tools/build-releases app-{release}`")
    return folder


def use_the_app(deploy):
    net, ana = team(deploy, "ben")
    net.order("hq", "ridge", "Advance")
    net.order("hq", "ridge", "Halt", "--urgent", "--ask-ack")
    net.send("hq", "ana", "See the map", "--attach", make_file(net, "map.bin", 5_000))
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
    ana.attach(make_file(net, "photo.bin", 5_000))
    ana.write("With a photo")
    ana.back()
    net.send("hq", "ana", "Waited at the relays")
    return net, ana


def assert_it_has_all_and_sends_what_had_waited(net, ana):
    ana.unlock()
    assert ana.shows("Please acknowledge: ridge"), ana.text()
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
    saved = [Path(it["path"]).read_bytes() for it in heard.of("file") if it["name"] == "photo.bin"]
    assert saved == [(net.root / "photo.bin").read_bytes()]


@pytest.mark.heavy
def test_the_last_releases_app_is_updated_while_it_is_offline(deploy, tmp_path, monkeypatch):
    new, site = os.environ["POSTERN_APP"], tmp_path / "site"
    shutil.copytree(app_of("0.6.0"), site)
    monkeypatch.setenv("POSTERN_APP", str(site))
    net, ana = use_the_app(lambda **options: deploy(released("0.6.0"), partitions=8, **options))

    net.upgrade(RELAYS)
    net.settle()
    shutil.rmtree(site)
    shutil.copytree(new, site, copy_function=shutil.copy)
    ana.run("await page.evaluate(async () => (await navigator.serviceWorker.ready).update().then(() => {}))")
    ana.expect("A new version is ready")
    ana.tap("Update now")
    ana.run("await page.getByText($[0]).waitFor()", "Postern is locked")
    assert_it_has_all_and_sends_what_had_waited(net, ana)


def used_app(net, release):
    """The sample has the app's two files in place of the browser's profile."""
    os.environ["POSTERN_APP"] = str(app_of(release))
    _, ana = use_the_app(lambda **_: net)
    ana.lock()
    for name in STORE_FILES:
        (net.root / name).write_bytes(base64.b64decode(ana.run(READ, name)))
    ana.close()
    shutil.rmtree(ana.profile)


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0"])
def test_a_store_of_an_earlier_app_opens(left_by, release):
    net, _ = left_by(release, used_app, release, start=False)
    for node in net.nodes.values():
        node.settings.write_text(re.sub(r'"/.*/(wss\.\w+)"', rf'"{net.root}/\1"', node.settings.read_text()))
    net.upgrade_stopped()
    ana = Phone(net)
    ana.go_offline()
    ana.start("config.json")
    for name in STORE_FILES:
        ana.run(WRITE, name, base64.b64encode((net.root / name).read_bytes()).decode())
    ana.run("await page.goto($[0])", ana.url)
    assert_it_has_all_and_sends_what_had_waited(net, ana)
