"""A phone breaks in the midst of an upload, and is replaced with `--broken`. Its recipient shows the file as *coming*
until it expires.

Until then, up to 30 days, every `recv --save` waits out its whole timeout and exits with 3.

Promise: what will not come is told.

Cause: crates/device-core/src/inbox/files/mod.rs ends a file only if its edge is revoked or it has expired. The
relay's news (crates/relay/src/deliver/fetch.rs, `Want::news`) says neither *held* nor ended for a released sender,
though it admits no more pieces from it (crates/gate/src/check.rs).
"""

import time

import pytest

from harness.command import need, wait_for
from harness.files import make_file, recv_files
from harness.library import HOUR, load, seconds


def break_the_phone_in_its_upload(net, control):
    net.team("ana", "hq")
    ana = load(net, "ana")
    ana.sync(seconds(10))
    ana.send(["hq"], b"The film is attached", HOUR, attach=[str(make_file(net, size=3_000_000))])
    need(
        ana.sync(seconds(20), None if control else 1_500_000).is_done() == control,
        "the upload did not stop where it should",
    )
    ana.close()
    net.replace_phone("ana", "ana-2", "--broken")
    time.sleep(1)
    need(recv_files(net, "hq").texts == ["The film is attached"], "the report did not come")


@pytest.mark.bug("file-392")
def test_it_is_not_called_held_for_good(net, control):
    break_the_phone_in_its_upload(net, control)

    def is_gone():
        recv_files(net, "hq")
        return not net.dev("hq", "files").records

    assert wait_for(is_gone, 8), net.dev("hq", "files")


@pytest.mark.bug("file-5")
def test_a_file_that_can_never_come_ends(net, control):
    break_the_phone_in_its_upload(net, control)
    has_ended = wait_for(lambda: recv_files(net, "hq").code == 0, 30)
    assert has_ended, f"each recv --save waits in vain, and exits with 3: {net.dev('hq', 'files')}"
