"""A moment in which the relays cannot open a file makes them destroy the sound mail in it.

Promise (P1): an accepted bundle reaches each recipient that comes for it in time. No disk has lost a byte here.

Cause: `Reads::answer` turns any failed read into empty data (crates/store/src/read.rs), so each record that waited
for it counts as damaged (read.rs). EACCES, EMFILE, ENFILE and ENOMEM say nothing about the data, and sorting and
cleaning do pass over them (sort.rs, clean.rs). The relay writes the bundles off
(crates/relay/src/custody/mail/write_off.rs) and asks its peers for them. That makes the peers read, and write off,
their own copies. Once the file opens again it is swept and wiped.

Here the runs' modes are wrong on all three hosts during one `recv`, as after a slip in a script that manages them.
Control: the modes stay as they are.
"""

import os
import time

import pytest

from harness.command import CURRENT, need, wait_for
from harness.deployment import RELAYS
from harness.library import send_all, sender_and_phones
from harness.segments import runs

COUNT = 100


@pytest.mark.bug("custody-200")
def test_all_mail_comes_once_the_files_open_again(deploy, control):
    net = deploy(partitions=8)
    # Like any user but root, the relays heed the modes of files.
    program = net.root / "unprivileged"
    program.write_text(f'#!/bin/sh\nexec setpriv --bounding-set=-dac_override,-dac_read_search {CURRENT} "$@"\n')
    program.chmod(0o755)
    for relay in RELAYS:
        net.nodes.stop(relay)
        net.nodes.start(relay, program=program)
        time.sleep(1)
        net.settle()
    hq = sender_and_phones(net, ["ana"])
    send_all(hq, [(["ana"], os.urandom(4_000)) for _ in range(COUNT)])
    hq.close()
    need(wait_for(lambda: all(runs(net, relay) for relay in RELAYS), 90), "nothing is sorted")
    time.sleep(2)

    files = [file for relay in RELAYS for file in runs(net, relay)]
    for file in files if not control else []:
        file.chmod(0)
    answers = [net.recv("ana", "10s")]
    for file in files if not control else []:
        if file.exists():
            file.chmod(0o600)
    net.settle()
    answers.append(net.recv("ana", "30s"))
    count = sum(len(it.bundles) for it in answers)
    assert count == COUNT, f"{count} of {COUNT} came, and her last call says {answers[-1]}. {net.advice()}"
