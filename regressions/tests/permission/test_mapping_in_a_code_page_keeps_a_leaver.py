"""A mapping that is saved in Windows-1252 is misread in silence, and its pattern for leavers matches nothing.

Promise: docs/spreadsheets.md: "Postern guesses nothing. A file with a problem changes nothing". A roster in that
code page is refused. Here the sync exits with 0, since another pattern covers the cell, and the leaver gets orders.

Cause: crates/operator/src/sheet/mapping.rs drops the decoder's word that bytes were replaced.
"""

import pytest

from harness.command import need

MAPPING = """column."DN" = "status"
word."DN"."*OU=Départs*" = "left"
word."DN"."*DC=example*" = "neutral"
"""


@pytest.mark.bug("roster-201")
def test_a_mapping_in_a_code_page_is_read_rightly_or_refused(net, control):
    net.enrol("device,mission,employee id", "hq,ridge,E100", "ana,ridge,E217", "ben,ridge,E342")
    net.op("mission", "set", "ridge", "--talk", "all")
    mapping = net.root / "export.toml"
    mapping.write_text(MAPPING, encoding="utf-8" if control else "cp1252")
    synced = net.sync(
        "device,mission,employee id,DN",
        'hq,ridge,E100,"CN=hq,OU=Serveurs,DC=example"',
        'ana,ridge,E217,"CN=ana,OU=Départs,DC=example"',
        'ben,ridge,E342,"CN=ben,OU=Terrain,DC=example"',
        options=["--mapping", mapping],
        must=control,
    )
    if synced.code and mapping.name in synced.errors:
        return

    net.order("hq", "ridge", "Meet at the ford")
    need(net.recv("ben").texts, "the order did not go")
    assert net.recv("ana").texts == []
