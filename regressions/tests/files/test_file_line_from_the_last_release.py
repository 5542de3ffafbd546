"""What becomes of a `file` line that `recv --save` of release 0.5.0 has printed into a pipe.

That `recv` numbers no such line, and forgets the file once the pipe has taken it. Only its gateway does. If `recv`
then saves the file, the numbered line stays in the store, and nothing there says in which folder the file lies.

Promise: docs/commands.md, "A pipe erases nothing".
"""

import json

import pytest

from harness.command import need, released, wait_for
from harness.files import attach, make_file
from harness.servers import TOKEN, Caller


def desk_on_the_last_release(net):
    net.add("ana")
    net.dev("desk", "join", net.invite("desk"), program=released("0.5.0"))
    net.grant("ana", "desk")
    net.dev("desk", "recv", program=released("0.5.0"))
    attach(net, "ana", "desk", make_file(net))


def save_on_the_last_release(net):
    saved = net.dev("desk", "recv", "--confirm", "reader", "--save", net.root / "saved", program=released("0.5.0"))
    need(saved.of("file"), "the file did not come")
    return saved.of("file")[0]


@pytest.mark.bug("file-781")
def test_recv_of_the_last_release_leaves_no_file_line_to_come_again(net):
    desk_on_the_last_release(net)
    assert "number" not in save_on_the_last_release(net)
    assert not net.dev("desk", "recv", "--confirm", "reader", "--save", net.root / "saved").of("file")


@pytest.mark.open_bug("file-781")
def test_a_line_that_its_gateway_has_numbered_comes_again_without_the_folder(net, control):
    """Control: `recv` is given the folder."""
    desk_on_the_last_release(net)
    api, tokens = Caller(net, net.address()), net.root / "tokens"
    tokens.touch(0o600)
    tokens.write_text(TOKEN + "\n")
    words = ("--home", net.home("desk"), "gateway", "--listen", api.address, "--token-file", tokens)
    gateway = net.spawn("desk", released("0.5.0"), "--json", *words)
    need("url" in json.loads(gateway.stdout.readline()), "the gateway did not start")
    need(wait_for(lambda: any(it["event"] == "file" for it in api.must("/v1/events?wait=1")["events"]), 30), "no file")
    gateway.kill()
    gateway.wait()
    need("number" in save_on_the_last_release(net), "the line has no number")

    save = ("--save", net.root / "saved") if control else ()
    assert net.dev("desk", "recv", "--confirm", "reader", *save).of("file")
