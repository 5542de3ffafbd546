"""With failover on, `recv --follow --save` signs for a report before its file has come. A standby never gets the file.

The primary prints into a file, so the command itself confirms each line, and its user cannot "save first". The
phone loses its signal between the text and the photo, and the primary dies. The relays then accept the photo. The
standby gives only `restored` and `caught_up`, with exit code 0.

Promise: docs/promises.md: "A standby server loses no report". docs/dispatch.md: `restored` does not mean a loss.

Cause: `kept_for_standby` (crates/device-core/src/inbox/files/mod.rs) keeps the receipt back only if
`signs_once_confirmed` is set, which only the gateway does (crates/postern/src/field/gateway.rs). Control: the
primary dies before it collects the text.
"""

import time

import pytest

from harness.command import MIB, need, wait_for
from harness.files import make_file, outgoing, send_text_but_not_file
from harness.library import HOUR, load, seconds
from harness.servers import desk_with_standby


@pytest.mark.bug("file-12")
def test_an_accepted_file_reaches_the_primary_or_its_standby(net, control):
    desk_with_standby(net, "ana")
    saved, log = net.root / "saved", net.root / "reports"
    ana = load(net, "ana")
    sent = send_text_but_not_file(ana, ["desk"], make_file(net, "photo", 2 * MIB), HOUR)
    if not control:
        with log.open("wb") as out:
            primary = net.spawn_dev("desk", "recv", "--follow", "--save", saved, out=out)
        need(wait_for(lambda: sent.id in log.read_text(), 20), "the text did not come")
        time.sleep(2)
        primary.kill()
        primary.wait()
    need(ana.sync(seconds(30)).is_done(), "the photo was not sent")
    need(outgoing(ana, sent) == {"desk": "ACCEPTED"}, outgoing(ana, sent))

    got = net.dev("standby", "recv", "--follow", "--save", saved, "--timeout", "12s", must=False)
    ana.sync(seconds(10))
    photo = (net.root / "photo").read_bytes()
    has_photo = any(path.is_file() and path.read_bytes() == photo for path in saved.rglob("*"))
    assert has_photo, f"the standby gives {got}, and Ana is told {outgoing(ana, sent)}"
