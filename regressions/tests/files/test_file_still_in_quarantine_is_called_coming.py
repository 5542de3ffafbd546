"""A release frees a text, and its file, which was uploaded after `--before`, rightly stays in quarantine. The
recipient is told *coming*.

So every `recv --save` waits out its whole timeout and exits with 3, until the file expires. Nothing tells anyone
that a later release would bring it. It takes no fault: the phone was stolen between the text and the end of the
upload.

Promise: docs/device-library.md: what waits because its sender is revoked is *held*; `coming` means "the recipient
is fetching it".

Cause: crates/relay/src/deliver/fetch.rs. `Want::news` asks the gate about a made-up piece that arrived at time 0,
which any release frees. The real pieces go by their own arrival, and wait.
"""

import time

import pytest

from harness.command import need, utc, wait_for
from harness.files import make_file, recv_files
from harness.library import HOUR, load, seconds


@pytest.mark.bug("file-5")
def test_a_file_behind_a_release_is_held(net, control):
    net.team("ana", "hq")
    ana = load(net, "ana")
    ana.sync(seconds(10))
    ana.send(["hq"], b"The film is attached", HOUR, attach=[str(make_file(net, size=3_000_000))])
    ana.sync(seconds(20), None if control else 100_000)
    time.sleep(4)
    lost = utc(time.time())
    time.sleep(3)
    need(ana.sync(seconds(20)).is_done(), "the upload did not end")
    net.op("revoke", "--device", "ana", "--yes")
    net.op("quarantine", "release", "--device", "ana", "--before", lost, "--yes")
    need(recv_files(net, "hq").texts == ["The film is attached"], "the text was not released")

    is_told = wait_for(lambda: recv_files(net, "hq").code == 0, 30)
    assert is_told, f"each recv --save waits in vain, and exits with 3: {net.dev('hq', 'files')}"
