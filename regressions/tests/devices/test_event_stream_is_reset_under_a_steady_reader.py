"""The gateway resets the stream of a consumer that works steadily through a backlog, at five events a second.

Promise (the gateway's OpenAPI document): the stream goes on for good. The limit of 30 s is meant for a caller that
takes no more of its answer (crates/http/src/connection.rs).

Cause: that limit is `TCP_USER_TIMEOUT` (connection.rs), which also runs while the peer's window is shut (tcp(7)). A
receiver opens its window only when much of its buffer is free, which on loopback takes 64 KB or more. So a reader
of 2 KB a second looks like one that has stopped. A file's download is cut in the same way, and cannot be resumed.
"""

import contextlib
import http.client
import time

import pytest

from harness.library import HOUR, accepted, load
from harness.servers import Gateway

REPORTS = 2_000


@pytest.mark.bug("http-1")
def test_every_report_comes_on_one_stream(net, control):
    net.pair("ana", "hq")
    ana = load(net, "ana")
    accepted(ana, [ana.send(["hq"], b"All is quiet", HOUR) for _ in range(REPORTS)][-1])
    stream = Gateway(net, "hq").open("/v1/events", headers={"Accept": "text/event-stream"})
    read, slow_until = 0, time.monotonic() + (0 if control else 50)
    with contextlib.suppress(ConnectionError, http.client.IncompleteRead):
        while read < REPORTS and (line := stream.readline()):
            if b'"bundle"' in line:
                read += 1
                time.sleep(0.2 if time.monotonic() < slow_until else 0)
    assert read == REPORTS
