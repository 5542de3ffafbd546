"""The warning that an operator's key is about to lapse reaches no metric, so no alert can tell of it.

Promise (docs/status.md:21): the metrics use the codes of both the problems and the notes.

Cause: only the problems' codes are exported (crates/authority/src/leader/diagnosis/mod.rs). `key_expiring` and
`grant_lapsing` are notes. It matters most for the backup timer's key, which lasts 90 days. Its unit retries each
hour without end (packaging/systemd/postern-backup.service:11-12), so systemd never lists it as failed either.
"""

import urllib.request

import pytest

from harness.command import need, wait_for


@pytest.mark.bug("restore-213")
def test_each_code_of_status_is_in_the_metrics(net, control):
    if control:
        net.nodes.kill("west-0")
    else:
        net.add_operator("backups", "admin", "--for", "2d")
    code = "zone_down" if control else "key_expiring"
    need(wait_for(lambda: f"'{code}'" in str(net.status()), 30), f"status does not say {code}")
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    url = f"http://{net.nodes[net.leader()].metrics}/metrics"
    assert wait_for(lambda: code in direct.open(url).read().decode(), 15)
