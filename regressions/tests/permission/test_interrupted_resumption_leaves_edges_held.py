"""After a restore, `resume --issued-by` of a large mission's rule loses its leader half way. It says *committed*, and
most edges stay held.

The command repeats its request at the new leader by itself. Typing it again does not help, and the held mail
expires.

Promise: docs/missions.md: "If it is left half done, its command exits with 3, and a repeat does the rest".

Cause: a hold that a restore has brought back reopens only for a permit that is surely later
(crates/authority/src/state/directory/rules.rs). The job knows that of a resumed rule
(leader/admin/missions/rule_parts.rs), but state/restrict.rs remembers only rules that were *set*.
"""

import subprocess
import time

import pytest

from harness.command import Answer, need, wait_for

MEMBERS = 330


@pytest.mark.bug("permit-213")
def test_a_resumption_that_loses_its_leader_is_finished(deploy, control):
    net = deploy(partitions=8)
    names, slowly = [f"d{n}" for n in range(MEMBERS)], ("--timeout", "120s")
    invites = net.import_devices(*(f"{name},huge" for name in names))
    sender, recipient = names[-2:]
    net.join({name: invites[name] for name in names[-2:]})
    net.op("mission", "set", "huge", "--talk", "all", *slowly, key=net.add_operator("kim", "admin"))
    net.send(sender, recipient, "held meanwhile")
    backup = net.backup()
    net.op("suspend", "--issued-by", "kim", "--yes", *slowly)
    net.restore(backup)
    net.settle(120)

    def latest():
        return net.op("revocation", "list", "--limit", "1").records[0]["number"]

    leader, before, resume = net.leader(), latest(), ("resume", "--issued-by", "kim", "--yes", *slowly)
    command = net.spawn("operator", net.nodes.program, "--admin", net.admin, "--json", *resume, out=subprocess.PIPE)
    need(wait_for(lambda: latest() > before, 60, 0), "no part was logged")
    if not control:
        net.nodes.crash_and_restart(leader)
    resumed = Answer(0, command.communicate()[0].decode())
    net.op(*resume, must=False)
    net.settle()
    time.sleep(5)

    got = net.recv(recipient)
    assert got.texts == ["held meanwhile"], (
        f"the resumption is {resumed.last.get('state')}, and the edge is held: {got}"
    )
