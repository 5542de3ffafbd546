"""`device add` for a second person with the name of one who has not joined yet answers as if it had added her, with
the first one's invite.

Whoever joins first is the device, with the first one's missions, place as a lead, grants and waiting mail. The
other's invite is dead. Nothing in the answer tells this from a new device: not the exit code, the words, or the
JSON. Once the first has joined (the control), it is refused. The admin API's description does say that "a repeat
gives the same invite", so any sign that nothing was added would be a fix.

Cause: crates/authority/src/leader/admin/devices/mod.rs takes a known name in the same mission for a repeat, and
counts it as `unchanged`. `add_device` in crates/operator/src/devices.rs keeps only the invite, and drops that
count.
"""

import re

import pytest

from harness.command import need


def shape(answer, name):
    """The answer without what differs between any two devices."""
    text = re.sub(name, "NAME", answer.text + answer.errors, flags=re.IGNORECASE)
    return answer.code, re.sub(r'[^\s"]{30,}|\d[\d:-]+', "_", text)


@pytest.mark.bug("permit-214")
def test_adding_a_namesake_does_not_look_like_a_new_device(net, control):
    net.add("hq")
    first = net.invite("Ana Silva")
    net.op("mission", "join", "command", "Ana Silva", "--lead")
    net.grant("hq", "Ana Silva")
    if control:
        net.dev("first", "join", first)

    def add(name, plain):
        return net.op("device", "add", name, "--mission", "ridge", must=False, plain=plain)

    new = [shape(add(name, plain), name) for name, plain in (("Ben Okoro", True), ("Cy Haddad", False))]
    need(all(code == 0 for code, _ in new), new)
    second = [add("Ana Silva", plain) for plain in (True, False)]
    is_silent = [shape(it, "Ana Silva") for it in second] == new
    assert not (is_silent and second[1].last["invite"] == first), (
        f"it gives the first one's invite as a new one: {second[0]}"
    )
