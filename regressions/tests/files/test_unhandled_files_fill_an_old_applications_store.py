"""An application confirms each bundle, and never asks about files. They must not fill its disk.

Promise: files that an application does not handle take at most half of the free disk.

Cause: a device fetches files unless it has called `put_files_off` (crates/device-core/src/device/files.rs), and only
`remove_file` erases one. Such an application calls neither.
"""

import pytest

from harness.command import MIB, need, wait_for
from harness.files import attach, make_file
from harness.library import bundles, load, seconds


@pytest.mark.bug("file-19")
def test_its_store_stops_growing_and_an_application_that_asks_gets_the_rest(net):
    """The files are more than the disk could hold. The longest bundle must still come behind them."""
    net.mount(net.home("ana"), 150)
    net.team("hq", "ana")
    for _ in range(9):
        attach(net, "hq", "ana", make_file(net, size=17 * MIB), "--timeout", "120s")
    ana = load(net, "ana")
    need(wait_for(lambda: ana.sync(seconds(60)).is_done(), 180), "the mail was not collected")
    ana.confirm(bundles(ana)[-1].number)
    ana.close()
    assert sum(file.stat().st_size for file in net.home("ana").rglob("*")) < 150 * MIB / 2

    net.send_bytes("hq", "ana", 16 * MIB, "--timeout", "120s")
    ana = load(net, "ana")
    assert wait_for(lambda: ana.sync(seconds(60)).is_done(), 180)
    assert [len(bundle.payload) for bundle in bundles(ana)] == [16 * MIB]

    need(len(ana.files()) == 9, "a file is not listed")
    sizes = []

    def has_all():
        ana.sync(seconds(60))
        for file in ana.files():
            if file.received_bytes == 17 * MIB:
                sizes.append(file.received_bytes)
                ana.remove_file(file.number)
        return len(sizes) == 9

    assert wait_for(has_all, 180)
