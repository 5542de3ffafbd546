"""In a Firefox that resists fingerprinting, each photo is silently replaced by a pattern before it is sent.

Promise (docs/app.md): a JPEG shrinks and loses its location, and is otherwise the photo.

Cause: the app draws the photo on a canvas, and trusts what it reads back (app/src/page/pictures.ts). Under
`privacy.resistFingerprinting`, which hardened builds of Firefox turn on, `convertToBlob` succeeds with made-up
pixels.

It needs `firefox-esr` on the PATH.
"""

import base64

import pytest

from harness.browser import PASSPHRASE, Phone
from harness.command import need, wait_for
from harness.firefox import Firefox
from harness.web import network_with_certificates

DRAW = """return page.evaluate(() => {
    const canvas = document.createElement("canvas");
    Object.assign(canvas.getContext("2d"), { fillStyle: "#c00000" }).fillRect(0, 0, canvas.width, canvas.height);
    return canvas.toDataURL("image/jpeg").split(",")[1];
})"""
SHARE_OF_RED = """return page.evaluate(async (text) => {
    const bitmap = await createImageBitmap(new Blob([Uint8Array.from(atob(text), (it) => it.charCodeAt(0))]));
    const pen = new OffscreenCanvas(bitmap.width, bitmap.height).getContext("2d");
    pen.drawImage(bitmap, 0, 0);
    const { data } = pen.getImageData(0, 0, bitmap.width, bitmap.height);
    return data.filter((value, at) => Math.abs(value - [192, 0, 0, 255][at & 3]) < 16).length / data.length;
}, "%s")"""


@pytest.mark.bug("app-14")
def test_the_recipient_gets_the_photo_or_the_sender_a_refusal(deploy, control):
    net = network_with_certificates(deploy)
    net.add("hq")
    viewer, app = Phone(net), Firefox(net, {"privacy.resistFingerprinting": not control})
    viewer.start()
    app.ask("Navigate", url=f"{viewer.url}#{net.invite('ana')}")
    app.type("//form//input[@type='text']", PASSPHRASE)
    app.click("//button[.='Join']")
    app.find("//*[contains(text(), 'Up to date')]")
    net.grant("ana", "hq")
    photo, saved = net.root / "bridge.jpg", net.root / "saved"
    photo.write_bytes(base64.b64decode(viewer.run(DRAW)))
    app.click("//button[contains(., 'hq')]")
    app.type("//input[@type='file']", str(photo))
    app.find("//bdi[contains(., 'bridge.jpg')]")
    app.click("//button[@class='round main']")

    def pictures():
        net.dev("hq", "recv", "--save", saved, "--timeout", "3s", must=False)
        return [it for it in (file.read_bytes() for file in saved.glob("*")) if it.startswith(b"\xff\xd8")]

    if not wait_for(pictures, 40):
        need(not control and app.find("//*[@role='alert']"), "no photo came")
        return
    share = viewer.run(SHARE_OF_RED % base64.b64encode(pictures()[0]).decode())
    assert share > 0.95
