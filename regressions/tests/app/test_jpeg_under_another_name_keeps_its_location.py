"""A JPEG whose name does not end like a JPEG's leaves the app with the place where it was taken.

Promise (docs/app.md): by default, a JPEG loses its location.

Cause: the app goes by `File.type` (app/src/page/transfer.ts), which a browser guesses from the name and never from
the bytes. So a photo that was saved with no ending, or as `.png`, is sent as it is, and no choice is shown.
"""

import base64
import json
import struct

import pytest

from harness.browser import Phone
from harness.command import need, wait_for
from harness.web import network_with_certificates

LATITUDE = struct.pack(">6I", 33, 1, 30, 1, 4711, 100)


def with_location(jpeg):
    first = struct.pack(">HHHIII", 1, 0x8825, 4, 1, 26, 0)
    gps = struct.pack(">HHHIII", 1, 2, 5, 3, 44, 0)
    exif = b"Exif\0\0MM\0*\0\0\0\x08" + first + gps + LATITUDE
    return jpeg[:2] + b"\xff\xe1" + struct.pack(">H", len(exif) + 2) + exif + jpeg[2:]


@pytest.mark.bug("app-2")
@pytest.mark.parametrize("name", ["IMG_0042", "IMG_0042.png"])
def test_the_recipient_gets_no_location(deploy, control, name):
    net = network_with_certificates(deploy)
    net.add("hq")
    app = Phone(net)
    app.enrol()
    net.grant("ana", "hq")
    drawn = app.run("return page.evaluate(() => document.createElement('canvas').toDataURL('image/jpeg'))")
    photo = net.root / ("IMG_0042.jpg" if control else name)
    photo.write_bytes(with_location(base64.b64decode(drawn.partition(",")[2])))
    app.run(f"""
        await page.locator(".row .name", {{ hasText: "hq" }}).click();
        await page.locator("[type=file]").setInputFiles({json.dumps(str(photo))});
        await page.getByText("IMG_0042").waitFor();
        await page.locator(".composer .main").click();
    """)
    saved = net.root / "saved"

    def pictures():
        net.dev("hq", "recv", "--save", saved, "--timeout", "3s", must=False)
        return [it for it in (file.read_bytes() for file in saved.glob("*")) if it.startswith(b"\xff\xd8")]

    need(wait_for(pictures, 40), "no photo came")
    has_location = LATITUDE in pictures()[0]
    assert not has_location
