"""A gateway's consumer has confirmed a report that lists a photo. Ana cancels the photo, and the primary dies
before its `file_skipped` is read. The standby never gives that event, and does not list the file, so the consumer
waits for the photo for good. It is the same for any end but `delivered`.

Promise: docs/dispatch.md, a standby gets "every file that [the primary] had not removed"; docs/http.md, "To lose and
repeat nothing".

Cause: `Inbox::end_file` (crates/device-core/src/inbox/files/mod.rs) waits for the confirmation only if the file is
delivered. It signs for any other end at once, and that frees the file's slip. Control: the primary dies before the
cancellation.
"""

import time

import pytest

from harness.command import MIB, need, wait_for
from harness.files import make_file, outgoing, send_text_but_not_file
from harness.library import HOUR, load, seconds
from harness.servers import Gateway, desk_with_standby


def has_event(gateway, kind, patience):
    return wait_for(lambda: any(it["event"] == kind for it in gateway.consume(1)), patience)


@pytest.mark.bug("file-512")
def test_the_standby_gives_an_unconfirmed_end_of_a_file(net, control):
    desk_with_standby(net, "ana")
    desk, ana = Gateway(net, "desk"), load(net, "ana")
    sent = send_text_but_not_file(ana, ["desk"], make_file(net, "photo", 2 * MIB), HOUR)
    need(has_event(desk, "bundle", 60), "the text did not come")

    def is_signed_for():
        ana.sync(seconds(20), 30_000)
        return ana.deliveries(sent.id)[0].state.name == "DELIVERED"

    need(wait_for(is_signed_for, 30, 1), "the text was not signed for")
    if control:
        desk.kill()
    ana.cancel(sent.id, seconds(30))
    need(wait_for(lambda: outgoing(ana, sent)["desk"] != "QUEUED", 60), "the photo was not cancelled")
    if not control:
        need(wait_for(lambda: desk.must("/v1/files")["files"][0]["state"] == "cancelled", 60), "it has not ended")
        time.sleep(2)
        desk.kill()

    assert has_event(Gateway(net, "standby"), "file_skipped", 60 if control else 15)
