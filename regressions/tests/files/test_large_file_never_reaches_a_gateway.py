"""A file that is larger than its edge's share of the relays' disks never reaches a gateway that is connected all
along.

The gateway has fetched all that the relays hold, and the sender's `outbox` says `recipient_to_collect`. Each waits
for the other until the expiry, and the sender's later files for the gateway wait too. The control shows that `recv`
gets the same file through the same disks. Promise: docs/device-library.md, "The files follow". No limit says that a
gateway needs room at the relays for the whole file. On a well-filled relay the share is small.

Cause: crates/device-core/src/inbox/files/fetch.rs signs for no piece while the device `signs_late`, which a gateway
always does (crates/postern/src/field/gateway.rs), so the relays free none.
"""

import functools
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.command import MIB, need, released, wait_for
from harness.disks import small_relays
from harness.files import attach, make_file
from harness.servers import Gateway, Server


@pytest.mark.bug("file-13")
def test_a_connected_gateway_gets_a_large_file_and_the_next(deploy, control):
    net = small_relays(deploy)
    net.pair("ana", "desk")
    if control:
        out = net.cleanups.enter_context((net.root / "received").open("w"))
        net.spawn_dev("desk", "recv", "--follow", "--save", net.root / "saved", out=out)
    else:
        Server(net, "desk")

    film = attach(net, "ana", "desk", make_file(net, "film.mp4", 36 * MIB), "--timeout", "60s", must=control)
    photo = attach(net, "ana", "desk", make_file(net, "photo.jpg", 200_000), "--timeout", "20s", must=control)
    net.dev("ana", "outbox")
    # The film may also end with a refusal.
    assert (film.code != 3, photo.code) == (True, 0), f"{film.errors} {photo.errors}"


@pytest.mark.bug("file-13")
@pytest.mark.bug("file-700")
def test_files_that_leave_each_other_no_room_do_not_all_wait(deploy):
    """Each would fit alone. One that has come whole keeps its room until the desk's consumer confirms it."""
    net, phones = small_relays(deploy), ["ana", "bo", "cy"]
    net.add("desk", *phones)
    net.grant_all([(phone, "desk") for phone in phones])
    desk, film = Gateway(net, "desk"), make_file(net, "film.mp4", 24 * MIB)
    with ThreadPoolExecutor(len(phones)) as pool:
        tasks = [pool.submit(attach, net, phone, "desk", film, "--timeout", "90s", must=False) for phone in phones]
        while not all(task.done() for task in tasks):
            desk.consume(0.1)
    sends = [task.result() for task in tasks]
    codes = [sent.code for sent in sends]
    assert 0 in codes and 3 not in codes, [sent.errors for sent in sends]


@pytest.mark.bug("file-415")
def test_a_file_that_just_fits_waits_for_an_earlier_ones_room(deploy, control):
    net = small_relays(deploy)
    net.pair("ana", "desk")
    desk = Gateway(net, "desk")
    if not control:
        attach(net, "ana", "desk", make_file(net, "earlier", 10 * MIB), "--timeout", "120s")
    attach(net, "ana", "desk", make_file(net, "film", 27 * MIB + 100_000), "--timeout", "1s", must=False)
    ends: list[str] = []

    def has_ended():
        net.dev("ana", "outbox", "--sync", "--timeout", "120s", must=False)
        ends.extend(event["state"] for event in desk.consume(1) if event.get("name") == "film")
        return ends

    wait_for(has_ended, 120)
    assert ends == ["delivered"]


@pytest.mark.bug("file-511")
def test_a_file_that_the_gateway_has_read_of_on_0_5_0_is_refused_too(deploy):
    """As a sample, the sealed film would take 36 MiB."""
    net = small_relays(functools.partial(deploy, released("0.5.0")))
    net.pair("ana", "desk")
    net.dev("desk", "settings", "--failover", "on")
    net.dev("desk", "recv")
    attach(net, "ana", "desk", make_file(net, "film.mp4", 36 * MIB), "--timeout", "3s", must=False)
    need(net.dev("desk", "recv", "--timeout", "10s", must=False).texts, "the report did not come")
    net.upgrade_stopped()
    desk = Gateway(net, "desk")

    def is_refused():
        net.dev("ana", "outbox", "--sync", "--timeout", "5s", must=False)
        return any(event.get("state") == "over_limit" for event in desk.consume(1))

    assert wait_for(is_refused, 40)


@pytest.mark.bug("file-960")
def test_its_sender_hears_of_the_refusal_though_the_relays_have_restarted(deploy, control):
    """Control: they have not."""
    net = small_relays(deploy)
    net.pair("ana", "desk")
    net.dev("desk", "settings", "--failover", "on")
    attach(net, "ana", "desk", make_file(net, "film.mp4", 36 * MIB), "--timeout", "3s", must=False)
    need(net.dev("desk", "recv", "--timeout", "10s", must=False).texts, "the report did not come")
    if not control:
        net.nodes.restart(*net.nodes.relays)
        net.settle()
    Server(net, "desk")

    def is_refused():
        net.dev("ana", "outbox", "--sync", "--timeout", "5s", must=False)
        return "over_limit" in net.dev("ana", "files").text

    assert wait_for(is_refused, 40)
