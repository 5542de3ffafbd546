"""`recv --follow >>FILE` went on after its file was rotated away. Each later report was lost, and called delivered.

A log rotation renames the file, compresses it and removes it. A job that imports the file and deletes it does the same.

Promise (docs/commands.md): what `recv` prints is erased once it is synced to a file. An accepted bundle is never lost.

Cause: `save` (crates/postern/src/field/reader.rs) synced a file that had no name any more, and took that for stored.
Control: the file is renamed, and stays.
"""

import pytest

from harness.command import Answer, need, wait_for


@pytest.mark.bug("phone-920")
def test_report_is_in_a_file_or_comes_again(net, control):
    net.pair("ana", "hq")
    reports, rotated = net.root / "reports.jsonl", net.root / "reports.jsonl.1"
    with reports.open("ab") as file:
        follower = net.spawn_dev("hq", "recv", "--follow", out=file)
    net.send("ana", "hq", "All is quiet")
    need(wait_for(lambda: '"bundle"' in reports.read_text(), 20), "the first report did not come")
    reports.rename(rotated)
    reports.touch()
    if not control:
        rotated.unlink()

    sent = net.send("ana", "hq", "The bridge is down").last["id"]
    told = net.outcomes("ana", sent)
    wait_for(lambda: follower.poll() is not None, 3)
    follower.terminate()
    follower.wait()
    kept = [text for it in net.root.glob("reports.jsonl*") for text in Answer(0, it.read_text()).texts]
    assert "The bridge is down" in kept + net.recv("hq").texts, f"it is nowhere, and its sender was told {told}"


@pytest.mark.bug("phone-920")
def test_so_it_is_if_the_file_was_deleted_before_the_start(net, control):
    """As in a shell's loop whose whole output goes to one file."""
    net.pair("ana", "hq")
    net.send("ana", "hq", "The bridge is down")
    reports = net.root / "reports.jsonl"
    with reports.open("ab") as file:
        if not control:
            reports.unlink()
        net.spawn_dev("hq", "recv", out=file).wait(30)
    kept = Answer(0, reports.read_text()).texts if control else []
    assert kept + net.recv("hq").texts == ["The bridge is down"]
