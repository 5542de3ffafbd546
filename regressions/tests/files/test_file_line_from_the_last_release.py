"""What becomes of a `file` line that `recv --save` of release 0.5.0 has printed into a pipe.

That `recv` numbers no such line, and forgets the file once the pipe has taken it. Only its gateway does. If `recv`
then saves the file, the numbered line stays in the store, and nothing there says in which folder the file lies.

Promise: docs/commands.md, "A pipe erases nothing".
"""

import json

import pytest

from harness.command import need, wait_for
from harness.files import attach, make_file
from harness.servers import TOKEN, Caller


def saved_file(net, read_by):
    """Gives the line that `recv --save` has printed."""
    net.pair("ana", "desk")
    net.dev("desk", "recv")
    attach(net, "ana", "desk", make_file(net))
    if read_by == "gateway":
        let_a_gateway_number_it(net)
    saved = net.dev("desk", "recv", "--confirm", "reader", "--save", net.root / "saved")
    need(saved.of("file"), "the file did not come")
    return {key: value for key, value in saved.of("file")[0].items() if key != "path"}


def let_a_gateway_number_it(net):
    api, tokens = Caller(net, net.address()), net.root / "tokens"
    tokens.touch(0o600)
    tokens.write_text(TOKEN + "\n")
    gateway = net.spawn_dev("desk", "gateway", "--listen", api.address, "--token-file", tokens)
    need("url" in json.loads(gateway.stdout.readline()), "the gateway did not start")
    need(wait_for(lambda: any(it["event"] == "file" for it in api.must("/v1/events?wait=1")["events"]), 30), "no file")
    gateway.kill()
    gateway.wait()


@pytest.mark.bug("file-781")
def test_recv_of_the_last_release_leaves_no_file_line_to_come_again(left_by):
    net, line = left_by("0.5.0", saved_file, "recv")
    net.upgrade_stopped()
    assert "number" not in line
    assert not net.dev("desk", "recv", "--confirm", "reader", "--save", net.root / "saved").of("file")


@pytest.mark.open_bug("file-781")
def test_a_line_that_its_gateway_has_numbered_comes_again_without_the_folder(left_by, control):
    """Control: `recv` is given the folder."""
    net, line = left_by("0.5.0", saved_file, "gateway")
    net.upgrade_stopped()
    need("number" in line, "the line has no number")

    save = ("--save", net.root / "saved") if control else ()
    assert net.dev("desk", "recv", "--confirm", "reader", *save).of("file")
