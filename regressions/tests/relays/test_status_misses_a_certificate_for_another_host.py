"""`status` says that all is well while the relays' certificate is for another host, so that browsers refuse it.

Promise (docs/phones.md): `status` says when a relay's certificate will not do.

Cause: only the files and the last day were checked (crates/net/src/tunnel/certificate.rs).
"""

import time

import pytest

from harness.web import certificate_files, make_certificate, network_with_certificates


@pytest.mark.bug("custody-608")
def test_status_names_the_host(deploy, control):
    net = network_with_certificates(deploy)
    renewed = make_certificate(net, "renewed", ["elsewhere.example"], for_nodes=control)
    for new, old in zip(renewed, certificate_files(net), strict=True):
        new.rename(old)
    deadline = time.monotonic() + (5 if control else 20)
    while "is not for" not in (advice := net.advice()) and time.monotonic() < deadline:
        time.sleep(0.5)
    assert ("is not for" in advice) != control, advice
