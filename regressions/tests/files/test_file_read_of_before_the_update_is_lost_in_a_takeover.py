"""A server on 0.5.0 confirms a report and has not fetched its file yet. Everything is upgraded, and the server connects
again. Its standby then takes over, and never hears of the accepted file. The sender sees *accepted* until it expires.
A phone that is restored after its update loses such a file in the same way.

Promise: docs/dispatch.md: the standby gets "every file that it had not removed, or its end".

Cause: a slip is owed only as a bundle comes (`ReceivedFiles::add`, crates/device-core/src/inbox/files/mod.rs). The
update (crates/device-core/src/released/mod.rs) owes none for the files that the store already waits for.
"""

import pytest

from harness.command import need, wait_for
from harness.files import file_states, make_file, recv_files
from harness.servers import desk_with_standby


def report_with_a_file(net, report):
    desk_with_standby(net, "ana")
    net.send("ana", "desk", "The photo is attached", "--attach", make_file(net))
    return net.recv("desk").texts if report == "read" else []


@pytest.mark.bug("file-720")
def test_a_standby_gets_a_file_that_its_updated_primary_has_waited_for(left_by, control):
    """Control: the server reads the report only after its update."""
    net, read = left_by("0.5.0", report_with_a_file, "unread" if control else "read")
    net.upgrade_stopped()
    read += net.dev("desk", "recv", "--follow", "--timeout", "5s").texts
    need(read, "the report did not come")

    has_come = wait_for(lambda: file_states(recv_files(net, "standby")) == ["delivered"], 60 if control else 20, 2)
    assert has_come, f"the file does not come, and its sender still sees {net.dev('ana', 'files')}"
