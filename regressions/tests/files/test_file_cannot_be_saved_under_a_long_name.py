"""`save_file` fails for a legal name of 250 to 255 bytes, with an error that it calls temporary.

Promise: docs/limits.md gives a file's name 255 bytes, as file systems do. A person who keeps such a name when she
saves the file gets `io`, where "a retry can help". No retry does.

Cause: crates/device/src/client/files.rs writes to `.NAME.part`, which is six bytes longer.
"""

import postern
import pytest

from harness.command import need
from harness.files import attach, make_file
from harness.library import load, seconds


@pytest.mark.bug("file-20")
def test_a_file_can_be_saved_under_any_name_that_the_disk_takes(net, control):
    net.pair("hq", "ana")
    report = make_file(net, "報" * (81 if control else 83) + ".pdf", 1_000)
    attach(net, "hq", "ana", report)
    ana, copy = load(net, "ana"), net.root / "saved" / report.name
    need(ana.sync(seconds(20)).is_done() and ana.files()[0].has_ended, "the file did not come")
    copy.parent.mkdir()

    try:
        ana.save_file(ana.files()[0].number, str(copy))
    except postern.PosternError as error:
        print(repr(error))
    assert copy.exists() and copy.read_bytes() == report.read_bytes()
