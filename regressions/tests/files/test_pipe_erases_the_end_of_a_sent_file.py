"""`recv` into a pipe erases a `file_outcome` line that nobody has confirmed. A reader that dies never learns that its
file did not arrive.

Promise: docs/commands.md: "A pipe erases nothing. ... Until then those lines come again with each `recv`"; a sent
file's end comes again until it is confirmed.

Cause: crates/postern/src/field/recv.rs. `print` calls `forget_if_ended_file` whether or not the reader confirms.
Its excuse, that the reader "still has the file", holds only for a `file` line, and not for `file_outcome` or
`file_skipped`. The gateway numbers these events.
"""

import pytest

from harness.command import need
from harness.files import make_file


@pytest.mark.bug("file-17")
def test_an_unconfirmed_file_outcome_comes_again(net, control):
    net.team("hq", "ana")
    net.send("hq", "ana", "The map is attached", "--attach", make_file(net))
    net.dev("ana", "files", "--decline", net.recv("ana").bundles[0]["files"][0]["file"])
    if not control:
        # Its reader dies before it has stored or confirmed anything.
        need(net.dev("hq", "recv", "--confirm", "reader").of("file_outcome"), "the end was not told")

    again = net.dev("hq", "recv", "--confirm", "reader")
    need([it["state"] for it in again.of("outcome")] == ["delivered"], again)
    assert [it["state"] for it in again.of("file_outcome")] == ["declined"], f"the pipe has erased it: {again}"
