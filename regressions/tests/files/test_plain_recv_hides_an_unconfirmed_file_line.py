"""A pipe's reader dies before it has stored a `file` line. A later `recv` without `--save` leaves that line out, and
prints the next numbers. Confirming those erases it, so no reader ever hears that the file has come, though it lies in
the folder and its sender hears *delivered*.

Promise: docs/commands.md, "A pipe erases nothing": unconfirmed lines "come again with each `recv`".

Cause: `Teller::print` (crates/postern/src/field/recv.rs) prints nothing for a delivered file if there is no `Saver`,
even if it has a number. Control: the second `recv` has `--save` too.
"""

from pathlib import Path

import pytest

from harness.command import need
from harness.files import attach, make_file


@pytest.mark.bug("file-514")
@pytest.mark.parametrize("folder", [None, "other"])
def test_a_file_line_comes_again_until_it_is_stored(net, control, folder):
    net.pair("ana", "desk")
    save = ("--save", net.root / "saved")
    attach(net, "ana", "desk", make_file(net))
    need(net.dev("desk", "recv", "--confirm", "reader", *save).of("file"), "the file did not come")
    net.send("ana", "desk", "and more")

    other = ("--save", net.root / folder) if folder else ()
    stored = net.dev("desk", "recv", "--confirm", "reader", *(save if control else other)).records
    net.dev("desk", "confirm", max(line.get("number", 0) for line in stored))
    stored += net.dev("desk", "recv", "--confirm", "reader", *save).records
    assert {Path(line["path"]).parent for line in stored if line["event"] == "file"} == {net.root / "saved"}
