"""Beside a JPEG, a PNG leaves with its position while "Smaller photos, without location" is ticked.

Promise: the tick's own words (app/texts/en.json, `write.shrink`), which stand under the list of all attached
pictures. docs/app.md promises it only of a JPEG, but she cannot see that.

Cause: the tick shows if any file is a JPEG (app/src/page/composer.tsx:97), and acts only on those
(app/src/page/transfer.ts). By the code, a WebP and a HEIC take the same way.
"""

import base64
import struct
import zlib

import pytest

from harness.browser import team
from harness.command import need, wait_for

LATITUDE = struct.pack(">6I", 33, 1, 30, 1, 4711, 100)
EXIF = b"MM\0*\0\0\0\x08" + struct.pack(">HHHIIIHHHIII", 1, 0x8825, 4, 1, 26, 0, 1, 2, 5, 3, 44, 0) + LATITUDE


@pytest.mark.bug("app-2")
def test_no_picture_has_a_location(deploy, control):
    net, ana = team(deploy)

    def drawn(kind):
        address = ana.run("return page.evaluate((it) => document.createElement('canvas').toDataURL(it), $[0])", kind)
        return base64.b64decode(address.partition(",")[2])

    jpeg, png = drawn("image/jpeg"), drawn("image/png")
    jpeg = jpeg[:2] + b"\xff\xe1" + struct.pack(">H", len(EXIF) + 8) + b"Exif\0\0" + EXIF + jpeg[2:]
    chunk = struct.pack(">I", len(EXIF)) + b"eXIf" + EXIF + struct.pack(">I", zlib.crc32(b"eXIf" + EXIF))
    second = {"shelter.jpg": jpeg} if control else {"shelter.png": png[:33] + chunk + png[33:]}
    pictures = {"clinic.jpg": jpeg, **second}
    for name, content in pictures.items():
        (net.root / name).write_bytes(content)
    ana.open("hq")
    ana.attach(*(net.root / name for name in pictures))
    ana.expect("shelter")
    is_promised = "Smaller photos, without location" in ana.text()
    ana.tap("Send")
    saved = net.root / "saved"

    def have_come():
        net.dev("hq", "recv", "--save", saved, "--timeout", "3s", must=False)
        return len([*saved.glob("*.jpg"), *saved.glob("*.png")]) == 2

    need(wait_for(have_come, 40), "the pictures did not come")
    located = [file.name for file in saved.glob("*") if LATITUDE in file.read_bytes()]
    assert not (is_promised and located)
