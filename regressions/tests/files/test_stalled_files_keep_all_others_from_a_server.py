"""Phones send reports with photos to a gateway, and lose their signal between the text and the photos. Once 1,024 such
files are awaited, the gateway fetches no other file, from anyone, until they come or expire. A restart changes nothing.

Ana's photo is *accepted*, and whole at the relays. It stays `coming`, and is lost if it expires before the others do.
Eleven phones with 100 photos each stand here for a thousand with one. Revoking them frees no place, since their
files are then `held`.

Promise: docs/promises.md, P1 and "No sender can stop another's bundles". docs/limits.md has no such limit.

Cause: `Fetcher::pick` (crates/device-core/src/inbox/files/fetch.rs) asks for the oldest `FETCHED_FILES_MAX` files, and
one keeps its place in `asked` until it ends, though the relay has nothing of it or holds it. Only calls on a byte
budget take turns. Control: ten such phones.
"""

import pytest

from harness.command import need, wait_for
from harness.files import attach, make_file
from harness.library import HOUR, load, seconds
from harness.network import side_by_side
from harness.servers import Gateway


@pytest.mark.bug("file-510")
def test_an_accepted_photo_comes_while_others_are_awaited(net, control):
    phones = [f"phone-{n}" for n in range(10 if control else 11)]
    net.join(net.import_devices(*(f"{name},team-{name}" for name in ["desk", "ana", *phones])))
    net.grant_all((name, "desk") for name in ["ana", *phones])
    desk = Gateway(net, "desk")
    photos = [str(make_file(net, f"photo-{n}", 10 if n else 900_000)) for n in range(100)]

    def lose_the_signal(name):
        phone = load(net, name)
        phone.sync(seconds(30))
        sent = phone.send(["desk"], b"see the photos", HOUR, attach=photos)

        def is_accepted():
            phone.sync(seconds(20), 10_000)
            return phone.deliveries(sent.id)[0].state.name != "QUEUED"

        need(wait_for(is_accepted, 60, 0), "the text was not accepted")
        phone.close()

    def states():
        return {(file["from"], file["name"]): file["state"] for file in desk.must("/v1/files")["files"]}

    side_by_side(lose_the_signal, phones, 3)
    need(wait_for(lambda: list(states().values()).count("coming") == 100 * len(phones), 60), "the texts did not come")

    attach(net, "ana", "desk", make_file(net, "bridge.jpg"))
    need(wait_for(lambda: ("ana", "bridge.jpg") in states(), 60), "Ana's text did not come")
    wait_for(lambda: states()["ana", "bridge.jpg"] == "delivered", 60 if control else 20, 1)
    assert states()["ana", "bridge.jpg"] == "delivered"
