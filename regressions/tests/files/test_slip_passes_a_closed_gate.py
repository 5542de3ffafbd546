"""A backup of a phone learns the name, size and hash of a file whose edge is stopped.

The phone had read the text, and left a slip. Then the edge is suspended, the phone leaves the mission, or the sender
is revoked. A backup from before the text connects, and `files` lists the file.

Promise: P2 of docs/promises.md: no relay hands the edge "another byte of any bundle", and so for a suspension.

Cause: `unite_slips` (crates/relay/src/evidence/give_ups.rs) asked only whether the device was stopped. Control: the
phone had not read the text.
"""

import pytest

from harness.command import need, wait_for
from harness.files import attach, make_file, recv_files
from harness.missions import time_of_loss


@pytest.mark.bug("file-30")
@pytest.mark.parametrize("stop", ["suspension", "leaving", "quarantine"])
def test_a_backup_hears_of_a_file_only_once_the_gate_opens(net, control, stop):
    net.team("hq", "ana")
    net.copy("ana", "backup")
    attach(net, "hq", "ana", make_file(net, "raid-at-dawn"))
    if not control:
        need(net.recv("ana").texts, "the text did not come")
    close, reopen = {
        "suspension": ("suspend --edge hq:ana --yes", "resume --edge hq:ana --yes"),
        "leaving": ("mission leave ridge ana --yes", "mission join ridge ana"),
        "quarantine": ("revoke --device hq --yes", f"quarantine release --device hq --before {time_of_loss()} --yes"),
    }[stop]
    net.op(*close.split())

    for _ in range(2):
        assert recv_files(net, "backup").code == 0
    assert not net.dev("backup", "files").records
    net.op(*reopen.split())
    assert [file["name"] for file in recv_files(net, "backup").of("file")] == ["raid-at-dawn"]


@pytest.mark.bug("file-30")
def test_a_standby_that_stays_connected_gets_the_file_after_a_suspension(net):
    net.team("ana", "desk")
    net.copy("desk", "standby")
    attach(net, "ana", "desk", make_file(net, "photo"))
    need(net.recv("desk").texts, "the text did not come")
    net.op("suspend", "--edge", "ana:desk", "--yes")
    lines = net.root / "lines"
    with lines.open("wb") as out:
        net.spawn_dev("standby", "recv", "--follow", "--save", net.root / "in", out=out)
    need(wait_for(lambda: "caught_up" in lines.read_text(), 30), "the standby did not catch up")

    assert "photo" not in lines.read_text()
    net.op("resume", "--edge", "ana:desk", "--yes")
    assert wait_for(lambda: '"event":"file"' in lines.read_text(), 60)


@pytest.mark.bug("file-30")
def test_a_leavers_backup_hears_of_no_file_of_the_mission_on_an_edge_that_stays(net):
    net.team("hq", "ana")
    net.grant("hq", "ana")
    net.copy("ana", "backup")
    net.order("hq", "ridge", "The plan is attached", "--attach", make_file(net, "raid-at-dawn"))
    need(net.recv("ana").texts, "the text did not come")
    net.op("mission", "leave", "ridge", "ana", "--yes")

    assert "raid-at-dawn" not in recv_files(net, "backup").text + net.dev("backup", "files").text
