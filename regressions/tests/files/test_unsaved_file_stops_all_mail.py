"""A file that fits the store, but not the disk of `--save`, makes every later `recv --save` fail before it collects.

Promise: docs/device-library.md: files "hold up no other bundle". Each run exits with 1 and "No space left on
device", naming no file, though the disk has megabytes free. On loopback a bundle sometimes wins the race, so the
scene gives the phone a link that takes 0.3 s to open. A `recv` without `--save` still works.

Cause: crates/postern/src/field/recv.rs ends the command on one file's error, and that file's event comes first at
each start.
"""

import shutil

import pytest

from harness.command import MIB, need
from harness.files import attach, make_file
from harness.http_proxy import distant_proxy


@pytest.mark.bug("file-8")
def test_an_urgent_order_comes_though_a_film_cannot_be_saved(net, control):
    card = net.root / "card"
    net.mount(card, 64 if control else 16)
    net.team("hq", "ana", "ben")
    recv = ("--proxy", distant_proxy(net, 0.3), "recv", "--save", card, "--timeout", "10s")
    attach(net, "ben", "ana", make_file(net, "film.mp4", 20 * MIB))
    need(net.dev("ana", *recv, must=control).texts == ["film.mp4"], "the film's bundle did not come")
    need(shutil.disk_usage(card).free > 10 * MIB, "the disk is really full")

    net.send("hq", "ana", "Leave the valley", "--urgent")
    assert [text for _ in range(5) for text in net.dev("ana", *recv, must=False).texts] == ["Leave the valley"]
