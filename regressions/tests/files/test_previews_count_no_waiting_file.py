"""Previews say that nothing waits, and the command then delivers or destroys an accepted file.

The recipient has read the text, and not yet fetched the file. `quarantine release` says that it "frees at most 0",
and frees the file. `quarantine discard` and `revoke --edge` say that they delete 0 bundles, and delete it for good.
The empty list beside them has its own scene, history/test_quarantine_list_leaves_out_waiting_files.py.

Promise: whatever takes away is previewed.

Cause: crates/authority/src/leader/admin/session/custodians.rs asks only for each grant's main lane, and
crates/relay/src/relay/report.rs answers for no other.
"""

import re
import time

import pytest

from harness.command import need
from harness.files import make_file, recv_files

COMMANDS = {
    "release": lambda name: ("quarantine", "release", "--device", name, "--before", "now"),
    "discard": lambda name: ("quarantine", "discard", "--device", name),
    "revoke": lambda name: ("revoke", "--edge", f"{name}:hq"),
}


def counts(value):
    """All of a preview's counts, so that a fix may count files in any field. Times are left out."""
    if isinstance(value, dict):
        return {key: counts(it) for key, it in value.items()}
    return value if isinstance(value, int) and value < 10**11 else None


@pytest.mark.bug("file-4")
@pytest.mark.parametrize("command", COMMANDS)
def test_a_preview_tells_a_waiting_file_from_nothing(net, control, command):
    net.team("ana", "ben", "hq")
    net.send("ben", "hq", "Nothing is attached")
    need(net.recv("hq").texts, "ben's text did not come")
    net.send("ana", "hq", "The survey is attached", "--attach", make_file(net))
    if not control:
        need(net.recv("hq").texts, "ana's text did not come")
    if command != "revoke":
        net.op("revoke", "--device", "ana", "ben", "--yes")
    time.sleep(3)

    of_file, of_nothing = (net.op(*COMMANDS[command](name), "--dry-run").last for name in ("ana", "ben"))
    words = re.sub(r"\s+", " ", net.op(*COMMANDS[command]("ana"), "--dry-run", plain=True).text)
    if command != "revoke":
        net.op(*COMMANDS["release"]("ana"), "--yes")
    need(recv_files(net, "hq").of("file"), "no file was waiting")
    assert counts(of_file) != counts(of_nothing), f"a file waits, and the preview is that of an empty edge: {words}"
