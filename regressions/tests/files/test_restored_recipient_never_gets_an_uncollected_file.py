"""A phone reads a text, has not fetched its file yet, and is restored from an earlier backup. The accepted file never
comes, and nobody is told.

Relays keep the whole file until it expires. Its sender sees *accepted* all that time, so it does not send it again.
The recipient hears only that it had collected one bundle.

Promise: a restored recipient gets all that is valid and that it had not collected; the sender is told of what will
not come.

Cause: a file is fetched only if the recipient asks for it by id (crates/device-core/src/inbox/files/fetch.rs,
`pick`). The id is only in the bundle, which relays free at its receipt. The reminder behind the `restored` notice
names no files, and relays offer none by themselves.
"""

import pytest

from harness.command import need, wait_for
from harness.files import file_states, make_file, recv_files


@pytest.mark.bug("file-12")
def test_a_file_outlasts_its_recipients_restore(net, control):
    net.team("hq", "ana")
    net.copy("ana", "backup")
    net.send("hq", "ana", "The map is attached", "--attach", make_file(net))
    need(net.recv("ana").texts, "the text did not come")
    if not control:
        net.copy("backup", "ana")

    has_come = wait_for(lambda: file_states(recv_files(net, "ana")) == ["delivered"], 40, 2)
    assert has_come, f"the file does not come, and its sender still sees {net.dev('hq', 'files')}"
