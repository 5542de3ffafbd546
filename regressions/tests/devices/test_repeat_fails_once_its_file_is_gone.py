"""A keyed send with a file is accepted, but its caller misses the answer. By the repeat, the temporary file is gone.
The repeat fails as if nothing had been sent, while the first is delivered.

Promise: a repeat under the same key gets the first bundle's answer.

Cause: `send_all_with_files` (crates/device/src/client/files.rs) reads a repeat's files to compare them, and gives
their error though it knows the key.
"""

import pytest

from harness.command import need
from harness.files import attach, make_file


@pytest.mark.bug("truth-240")
def test_a_repeat_finds_its_bundle(net, control):
    """Control: the file is still there."""
    net.team("hq", "ana")
    file, key = make_file(net), ("--idempotency-key", "order-17")
    first = attach(net, "hq", "ana", file, *key).records[0]["id"]
    need([it["id"] for it in net.recv("ana").bundles] == [first], "the first did not come")
    if not control:
        file.unlink()

    repeat = attach(net, "hq", "ana", file, *key, must=False)
    assert first in repeat.text, f"the order was delivered, and its repeat says: {repeat}"


@pytest.mark.bug("truth-430")
def test_a_missing_file_is_bad_input_under_a_new_key_too(net, control):
    """Control: there is no key."""
    net.team("hq", "ana")
    key = () if control else ("--idempotency-key", "order-17")
    answer = attach(net, "hq", "ana", net.root / "missing", *key, must=False)
    assert answer.code == 2, answer
