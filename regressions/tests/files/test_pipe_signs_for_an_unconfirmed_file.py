"""With failover on, `recv --save` into a pipe signs for a file whose line its reader has not confirmed.

The primary's machine is lost before its reader has stored anything. The standby gets the report again, but its file
ends as `restored`. The only copy is in the primary's folder of `--save`.

Promise: docs/commands.md: "A pipe erases nothing". docs/dispatch.md: relays keep a report until it is confirmed.

Cause: `replace_file_by_item` (crates/device-core/src/inbox/pages.rs) removes the file, which signs for it, as it
numbers the line. Control: the primary does not fetch the file.
"""

import pytest

from harness.command import need
from harness.files import attach, file_states, make_file, recv_files
from harness.servers import desk_with_standby


@pytest.mark.bug("file-32")
def test_a_standby_gets_the_file_that_no_reader_has_confirmed(net, control):
    desk_with_standby(net, "ana")
    attach(net, "ana", "desk", make_file(net, "photo"))
    save = () if control else ("--save", net.root / "at-the-primary")
    read = net.dev("desk", "recv", "--confirm", "reader", *save, "--follow", "--timeout", "6s", must=False)
    need(read.texts == ["photo"], read)

    got = recv_files(net, "standby", "20s")
    need(got.texts == ["photo"], got)
    assert file_states(got) == ["delivered"], got
