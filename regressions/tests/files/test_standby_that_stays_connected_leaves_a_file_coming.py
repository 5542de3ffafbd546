"""A primary is lost between an order and its file. The standby takes over and stays connected. A phone that reads the
order only then waits for the file until it expires.

Promise: docs/device-library.md: a restored sender asks the relays "soon after a restore, and then ever more rarely".

Cause: a link searched once (crates/device-core/src/outbox/files/orphans.rs). Control: the phone reads it before.
"""

import time

import pytest

from harness.command import MIB, need
from harness.files import file_states, make_file, recv_files, send_text_but_not_file
from harness.library import HOUR, load
from harness.servers import Server, desk_with_standby


def stop_the_primary_before_its_file(net):
    desk_with_standby(net, "ana")
    primary = load(net, "desk")
    send_text_but_not_file(primary, ["ana"], make_file(net, "film", 5 * MIB), HOUR)
    primary.close()


@pytest.mark.bug("file-411")
def test_a_file_that_is_read_of_after_the_takeover_ends(net, control):
    stop_the_primary_before_its_file(net)
    if control:
        need(len(net.recv("ana").bundles) == 1, "the order did not come")
    Server(net, "standby")
    time.sleep(3)
    assert file_states(recv_files(net, "ana", "60s")) == ["damaged"]


@pytest.mark.bug("file-414")
def test_a_look_at_the_standby_leaves_the_primarys_file_alone(net, control):
    """Control: nobody looks."""
    stop_the_primary_before_its_file(net)
    need(len(net.recv("ana").bundles) == 1, "the order did not come")
    if not control:
        net.dev("standby", "contacts")
    net.dev("desk", "outbox", "--sync", "--timeout", "120s", must=False)
    assert file_states(recv_files(net, "ana", "60s")) == ["delivered"]
