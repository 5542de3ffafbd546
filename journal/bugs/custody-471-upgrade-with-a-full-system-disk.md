# custody-471: a relay with a full system disk does not start after its upgrade

**Found by** an independent reviewer of [custody-206](custody-206-unwritable-folders.md)'s fix.

**How it showed.** A relay's folder was on a full disk, and its `data` on another with room. It ran on 0.5.0, and did not start once it was upgraded. Only its log said why.
With three such relays, no mail came and a revocation did not commit.

**Cause.** A full disk is borne by means of spare files, which 0.5.0 has not made.

**Fix.** With no room and no spare, a note is overwritten in its own block. It is first lengthened with blank lines, and never shortened, so a crash cannot cut the new text.

**Test.** `test_upgrade_with_a_full_system_disk.py`.

**Cost.** A power cut in that one write could tear a note of over one sector. The relay would then name the file, and not start.

**Review.** Only read. Both notes are TOML, which bears the padding.
