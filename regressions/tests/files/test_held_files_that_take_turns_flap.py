"""Ana's phone is suspended with over 100 files half sent to a desk that stays connected. At each of their turns, the
desk calls them `coming` and then `held` again, with an event for each, and those without a place stay `coming`.

Promise: docs/device-library.md, `held`: "nothing permits the edge at present".

Cause: `Fetcher::pick` (crates/device-core/src/inbox/files/fetch.rs) calls every file `coming` that it looks at, and
each turn has it look at all of them. Control: 100 files, which need no turns.
"""

import time

import pytest

from harness.command import need, wait_for
from harness.files import make_file
from harness.library import HOUR, events, load, seconds


@pytest.mark.heavy
@pytest.mark.bug("file-650")
def test_held_files_stay_held_until_their_release(net, control):
    net.pair("ana", "desk")
    ana, desk = load(net, "ana"), load(net, "desk")
    desk.follow()
    ana.sync(seconds(30))
    photos = [str(make_file(net, f"photo-{n}", 10 if n else 900_000)) for n in range(50 if control else 51)]
    sent = [ana.send(["desk"], b"see the photos", HOUR, attach=photos) for _ in range(2)]

    def is_accepted():
        ana.sync(seconds(20), 10_000)
        return ana.deliveries(sent[-1].id)[0].state.name != "QUEUED"

    def states():
        return [file.state.name for file in desk.files()]

    need(wait_for(is_accepted, 60, 0), "the texts were not accepted")
    need(wait_for(lambda: states() == ["COMING"] * 2 * len(photos), 60), "the texts did not come")
    net.op("suspend", "--device", "ana", "--yes")
    wait_for(lambda: set(states()) == {"HELD"}, 30)
    events(desk)
    time.sleep(12)
    assert (set(states()), len(events(desk))) == ({"HELD"}, 0)
