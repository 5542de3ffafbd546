"""At a gateway with failover on, one file that does not come keeps back the receipts of all later reports.

Ana's phone is restored from a backup between a text and its photo. The desk stores and confirms her next report,
but she is never told `delivered`: it stays `accepted`, and ends as `unknown` if it expires before the photo does.

Promise: docs/http.md: once events are confirmed, "senders hear *delivered*". docs/dispatch.md: the relays keep a
report until it is confirmed.

Cause: `kept_for_standby` (crates/device-core/src/inbox/files/mod.rs) caps the edge's receipt below the bundle whose
file is missing (crates/device-core/src/inbox/lost.rs), until that file expires. Control: the phone is not restored,
so the photo comes.
"""

import pytest

from harness.command import MIB, need
from harness.files import make_file, send_text_but_not_file
from harness.library import HOUR, load
from harness.servers import Gateway, desk_with_standby


@pytest.mark.bug("file-13")
def test_a_confirmed_report_is_called_delivered(net, control):
    desk_with_standby(net, "ana")
    net.copy("ana", "backup")
    desk, ana = Gateway(net, "desk"), load(net, "ana")
    send_text_but_not_file(ana, ["desk"], make_file(net, "photo", 2 * MIB), HOUR)
    ana.close()
    if not control:
        net.copy("backup", "ana")
    net.recv("ana")
    report = net.send("ana", "desk", "The bridge is down", "--valid-for", "20s").last["id"]
    need(report in [event.get("id") for event in desk.consume(5)], "the report did not come")

    told = net.outcomes("ana", report, wait=45)
    assert "delivered" in told, f"Ana is told {told}, and has {net.dev('ana', 'deliveries', report, must=False)}"
