"""After a renewal that the relays cannot use, restarted workers refuse all `wss`, and `status` says that all is well.

Promise (docs/status.md): `status` says whether messages flow and what is wrong, as far as relays can report it. A
worker that starts during a renewal is to come back (journal/wss.md).

Cause: certbot makes a new key at each renewal, so a hook that copies only the chain, or leaves the key to root,
gives a pair that is unusable for good. The last good pair is only in the worker's memory, and a new worker serves
none (crates/net/src/tunnel/certificate.rs, crates/relay-node/src/worker.rs). It logs once that the certificate
stays as it was. No report, check or metric has the certificate's state, so an expired one goes unnoticed too.
"""

import os
import signal
import time
from pathlib import Path

import pytest

from harness.command import need
from harness.web import certificate_files, make_certificate, network_with_certificates


@pytest.mark.bug("custody-208")
def test_mail_comes_or_status_says_why_not(deploy, control):
    net = network_with_certificates(deploy)
    net.pair("hq", "ana")
    chain, key = make_certificate(net, "renewed")
    chain.rename(certificate_files(net)[0])
    if control:
        key.rename(certificate_files(net)[1])
    time.sleep(3)
    net.send("hq", "ana", "first")
    need(net.dev("ana", "--wss", "recv").texts == ["first"], "wss did not outlast the renewal")
    for name in net.nodes.relays:
        supervisor = net.nodes[name].process.pid
        for worker in Path(f"/proc/{supervisor}/task/{supervisor}/children").read_text().split():
            os.kill(int(worker), signal.SIGKILL)
        time.sleep(3)
        net.becomes_well(20)
    net.send("hq", "ana", "second")
    got = net.dev("ana", "--wss", "recv", "--timeout", "20s", must=False)
    advice = net.advice()
    assert got.texts == ["second"] or "certificate" in advice, f"{advice} {got}"
