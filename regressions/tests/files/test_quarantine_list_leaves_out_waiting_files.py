"""`quarantine list` is empty while a revoked phone's accepted file waits in quarantine, so nobody releases it and it
expires.

The recipient had read the text and not yet fetched the file, as with a plain `recv` or a thin link. It hears
*held*, and a release does deliver the file. But the operator, at step 5 of docs/respond-to-a-theft.md, is shown
nothing to decide on. It takes no fault.

Cause: the list keeps only edges for which relays count bundles (crates/authority/src/leader/admin/inspect.rs), and
it asks for the grant's main lane alone. The files' lane is "a second edge" that "is in no device's lists"
(journal/files.md; crates/relay/src/relay/report.rs).
"""

import time

import pytest

from harness.command import need
from harness.files import file_states, make_file, recv_files


@pytest.mark.bug("file-4")
def test_the_operator_is_shown_a_quarantined_file(net, control):
    net.team("ana", "hq")
    net.send("ana", "hq", "The survey is attached", "--attach", make_file(net))
    if not control:
        need(net.recv("hq").texts, "the text did not come")
    time.sleep(2)
    net.op("revoke", "--device", "ana", "--yes")
    time.sleep(5)
    listed = net.op("quarantine", "list").records

    net.op("quarantine", "release", "--device", "ana", "--before", "now", "--yes")
    time.sleep(1)
    need(file_states(recv_files(net, "hq"))[-1:] == ["delivered"], "the file was not in quarantine")
    assert [(edge["from"], edge["to"]) for edge in listed] == [("ana", "hq")], (
        "a file was waiting, and the list had nothing"
    )
