"""`postern join` says "this is not a Postern invite" of what `device add --app URL` prints, which is a link with the
invite behind its `#`. The command prints nothing else, and `postern console --app` shows the same link.

Promise: the help of `join` ("From `postern device add`"), and crates/postern/src/operate/invites.rs: "the invite
stands alone on standard output, so that it can be passed to `join`". No page promises it.

Cause: crates/device/src/client/mod.rs takes only the bare invite.
"""

import pytest


@pytest.mark.bug("phone-209")
def test_join_takes_what_device_add_prints(deploy, control):
    """Control: no `--app`."""
    net = deploy(partitions=8)
    app = () if control else ("--app", "https://app.example.org/")
    printed = net.op("device", "add", "eva", "--mission", "ridge", *app, plain=True).text.strip()
    told = net.dev("eva", "join", printed, must=False)
    assert told.code == 0, told
