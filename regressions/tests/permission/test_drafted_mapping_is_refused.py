"""The mapping that `device mapping` has drafted is refused if the export has a heading in Windows-1252.

It worked in 0.5.0. The nightly sync now stops, and says to save the mapping as UTF-8, which it is.

Cause: crates/operator/src/sheet/mapping.rs refuses every unreadable letter, also one that the sheet has too.
"""

import pytest

from harness.missions import members


@pytest.mark.bug("roster-231")
def test_a_drafted_mapping_serves_for_its_export(net, control):
    net.enrol("device,mission", "hq,ridge", "ana,ridge", "ben,ridge")
    export, mapping = net.root / "export.csv", net.root / "export.toml"
    export.write_text("device,mission,Büro\nhq,ridge,a\nben,ridge,b\n", encoding="utf-8" if control else "cp1252")
    mapping.write_text(net.op("device", "mapping", export, plain=True).text.replace('"?"', '"unread"'))

    synced = net.op("device", "sync", export, "--mapping", mapping, "--yes", must=False)
    assert members(net, "ridge") == {"hq", "ben"}, synced
