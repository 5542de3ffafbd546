"""A phone on 0.5.0 sends a file that is too large for a desk with failover. The desk's application removes only the
files that it has saved. The file ends there as `over_limit`, but its sender goes on trying, and its pieces keep the
edge's share from that sender's later files until they expire.

Promise: docs/limits.md, "A sender on 0.5.0 is told `declined`".

Cause: only a receipt stops that sender, and `Inbox::end_file` (crates/device-core/src/inbox/files/mod.rs) signs for no
end before the file is removed, or a standby would not hear of it. Control: the application removes it.
"""

import pytest

from harness.command import MIB, need, released, wait_for
from harness.disks import small_relays
from harness.files import incoming, make_file
from harness.library import bundles, load, seconds


@pytest.mark.heavy
@pytest.mark.bug("file-651")
def test_a_sender_on_the_last_release_is_told_though_the_file_is_not_removed(deploy, control):
    net, old = small_relays(deploy), released("0.5.0")
    net.add("desk")
    net.dev("ana", "join", net.invite("ana"), program=old)
    net.grant("ana", "desk")
    net.dev("desk", "settings", "--failover", "on")
    net.dev("desk", "recv")
    net.copy("desk", "standby")
    desk, film = load(net, "desk"), make_file(net, "film", 36 * MIB)
    desk.follow()
    sent = net.dev("ana", "send", "--to", "desk", "--attach", film, "--timeout", "1s", "film", must=False, program=old)
    told = [sent.text]

    def is_told():
        told.append(net.dev("ana", "outbox", "--sync", "--timeout", "5s", must=False, program=old).text)
        told.append(net.dev("ana", "files", program=old).text)
        return "declined" in "".join(told)

    need(wait_for(lambda: is_told() or incoming(desk) == {"film": "OVER_LIMIT"}, 90), "the file has not ended")
    if control:
        desk.remove_file(desk.files()[0].number)
    assert wait_for(is_told, 60 if control else 20)
    if not control:
        desk.confirm(bundles(desk)[-1].number)
        desk.sync(seconds(20))
        desk.close()
        standby = load(net, "standby")
        standby.follow()
        assert wait_for(lambda: incoming(standby) == {"film": "OVER_LIMIT"}, 30), incoming(standby)
