"""One phone that ntfy has no subscriber for keeps `status` at `wakes_failing`, while every other wake goes through.

Promise: dead tokens do not keep `status` from being well (crates/relay/src/wake/endpoint.rs), which operators
wait for between the reboots of two zones (docs/run-a-network.md).

Cause: the bridge passes on only 404 and 410 as facts about one subscription, and turns other refusals into 502
(crates/push/src/lib.rs). With `visitor-subscriber-rate-limiting`, ntfy answers 507 for a UnifiedPush topic whose
phone has not been connected lately, as after a restart of ntfy. A relay takes the 502 for a broken webhook, and
reports it for as long as that phone's mail waits (crates/relay/src/wake/endpoint.rs). The same goes for the 403 of
a subscription that was made under another key (RFC 8292, 4.2).

It needs ntfy on the PATH.
"""

import json
import shutil
import time
import urllib.request

import pytest

from harness.command import need, wait_for
from harness.nodes import is_free
from harness.push import network_with_bridges, subscribe


@pytest.mark.bug("wake-4")
def test_status_is_well_though_one_phone_is_away(deploy, control):
    need(shutil.which("ntfy"), "there is no ntfy on the PATH")

    def start(net):
        net.ntfy = net.address()
        settings = f"base-url: http://{net.ntfy}\nlisten-http: {net.ntfy}\nvisitor-subscriber-rate-limiting: true\n"
        (net.root / "ntfy.yml").write_text(settings)
        net.spawn("ntfy", "ntfy", "serve", "--config", net.root / "ntfy.yml")
        return [f"http://{net.ntfy}"]

    net = network_with_bridges(deploy, start)
    need(wait_for(lambda: not is_free(net.ntfy), 30), "ntfy did not start")
    listen = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
    topics = {name: f"http://{net.ntfy}/upPostern{name}01" for name in ("ana", "ben")}
    streams = {name: listen(f"{topics[name]}/json", timeout=60) for name in (topics if control else ["ana"])}
    net.add("hq", "ana", "ben")
    for name, topic in topics.items():
        net.grant("hq", name)
        subscribe(net, name, f"{topic}?up=1")
    net.send("hq", "ben", "go")
    time.sleep(15)
    net.send("hq", "ana", "go")
    need(any(json.loads(line)["event"] == "message" for line in streams["ana"]), "ana was not woken")
    time.sleep(3)
    assert net.becomes_well(60), net.advice()
