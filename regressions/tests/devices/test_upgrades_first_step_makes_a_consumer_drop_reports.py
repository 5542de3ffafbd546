"""Step 1 of docs/upgrading.md has applications changed before anything is upgraded, and its table says to drop the
gateway's repeated events by `event_id`. The gateway is updated only in step 5, and 0.5.0 gives no `event_id`.

So a consumer that is changed as told takes every event for a repeat of the first, and confirms it. The reports are
erased, and their senders hear *delivered*. examples/node/dispatch.mjs does just that, and prints no error.

Promise: docs/http.md, "To lose and repeat nothing"; docs/upgrading.md, gateways on 0.5.0 "go on working".

Cause: the order of the manual's steps, and `key: event.event_id` in the example, which is `undefined` for all.
Control: the gateway is updated first.
"""

import pytest

from harness.command import ROOT, need, released, wait_for
from harness.servers import TOKEN, Gateway


@pytest.mark.bug("http-510")
def test_a_prepared_consumer_loses_no_report(deploy, control):
    net = deploy() if control else deploy(released("0.5.0"))
    net.pair("ana", "desk")
    desk, folder = Gateway(net, "desk"), net.root / "service"
    folder.mkdir()
    (folder / "orders.jsonl").touch()
    net.nodes.environments["service"] = {"GATEWAY": f"http://{desk.address}", "TOKEN": TOKEN}
    service = net.spawn("service", "node", ROOT / "examples/node/dispatch.mjs", folder)
    reports = [net.send("ana", "desk", f"report {n}").last["id"] for n in range(3)]
    delivered: set[str] = set()

    def is_over():
        delivered.update(it["id"] for it in net.recv("ana").of("outcome") if it["state"] == "delivered")
        # It may also refuse to work with such a gateway.
        return delivered == set(reports) or service.poll() is not None

    need(wait_for(is_over, 60), "the reports were not confirmed")
    journal = (folder / "journal.jsonl").read_text()
    assert [report for report in delivered if report not in journal] == []
