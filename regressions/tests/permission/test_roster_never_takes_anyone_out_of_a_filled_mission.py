"""A roster can put a device into a self-filling mission, or make it the lead, but no later roster takes that away.

Monday's file lends `ana`, of the south, to `north-alerts`. Tuesday's does not. The sync exits with 0 and calls her
unchanged, and she gets the north's orders for good. Likewise a deputy who led `everyone` for a day goes on
commanding the whole fleet. With an ordinary mission (the control) the same two files take both away.

Promise: docs/missions.md: "`device sync` makes all missions match a spreadsheet".

Cause: crates/authority/src/leader/admin/roster/roster_sync.rs drops only `ordinary` missions, while it puts
any listed mission on record (missions/members.rs assumes that "no roster lists a filled mission").
"""

import pytest

from harness.missions import ANY_NUMBER, order_gets_to

HEAD, HQ, BEN = "device,mission,zone,lead", "hq,base; alerts,north,yes", "ben,ridge; alerts,north,"


@pytest.mark.bug("permit-202")
@pytest.mark.parametrize("part", ["member", "lead"])
def test_a_roster_takes_back_what_a_roster_gave(net, control, part):
    others = (HQ, BEN) if control else (HQ.replace("; alerts", ""), BEN.replace("; alerts", ""))
    net.enrol(HEAD, *others, "ana,harbour,south,")
    net.op("mission", "set", "alerts", "--talk", "announce", *(() if control else ("--members", "zone:north")))
    net.op("mission", "join", "alerts", "hq", "--lead")

    # To refuse this file would be a fix too.
    net.sync(
        HEAD,
        *others,
        f"ana,harbour; alerts,south,{'yes' if part == 'lead' else ''}",
        options=ANY_NUMBER,
        meant=True,
        must=control,
    )
    tuesday = net.sync(HEAD, *others, "ana,harbour,south,", options=ANY_NUMBER, meant=True)

    sender, recipient = ("ana", "ben") if part == "lead" else ("hq", "ana")
    assert not order_gets_to(net, sender, "alerts", recipient), (
        f"the file has taken ana out, and she is still a {part}: {tuesday}"
    )
