"""While the gateway's disk stalls, four callers that time out and repeat make it grow without bound, by 40 MB a
second.

Each has one order of 8 MiB, and repeats it under its key as docs/http.md says. No more than four requests are ever
open. The gateway answers no 429, and keeps every abandoned payload. A longer stall ends in the kernel killing it,
or its neighbour, the application.

Promise: repeating after no answer is safe, and the gateway bounds what is under way. Its own bound for bodies is 8
times 24 MiB (crates/rest/src/guard.rs).

Cause: a handler is dropped when its caller leaves, which gives its turn and its `Allowance` back
(rest/src/guard.rs). Its `Job` stays in an unbounded channel with the payload (gateway/src/dispatcher.rs, :77).
Control: the callers wait for their answers.
"""

import base64
import contextlib
import http.client
import json
import time
from pathlib import Path

import pytest

from harness.command import MIB
from harness.machines import Machines
from harness.network import side_by_side
from harness.nodes import host_and_port
from harness.servers import TOKEN, Gateway

STALL = 18


@pytest.mark.bug("http-7")
def test_abandoned_requests_take_bounded_memory(net, control):
    net.team("desk", "ana")
    machine = Machines(net, "desk")
    gateway = Gateway(net, "desk")
    body = json.dumps({"to": ["ana"], "payload_base64": base64.b64encode(bytes(8 * MIB)).decode()})
    machine.delay_syncs(STALL + 10)
    end = time.monotonic() + STALL

    def repeat(key):
        while time.monotonic() < end:
            link = http.client.HTTPConnection(*host_and_port(gateway.address), timeout=STALL if control else 1)
            with contextlib.closing(link), contextlib.suppress(OSError):
                link.request("POST", "/v1/bundles", body, {"Authorization": f"Bearer {TOKEN}", "Idempotency-Key": key})
                link.getresponse()
                time.sleep(1)

    side_by_side(repeat, "abcd")
    mib = int(Path(f"/proc/{gateway.process.pid}/statm").read_text().split()[1]) // 256
    assert mib < 450, f"the gateway takes {mib} MiB for four orders of 8 MiB"
