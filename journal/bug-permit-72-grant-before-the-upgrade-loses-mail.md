# permit-72 (open): an edge that the key extended by `grant add` on 0.3.0 is revoked, with its mail

**Found by** trying the relatives of permit-66 on the real programs. By reading, `grant sync` does the same.

**Cause.** Release 0.3.0 kept only a grant's last issuer, and the audit does not say which rows of a command were new.

**Considered.** A grant that begins well before its first known issue had an earlier one. But that is also so after the time was uncertain, or a dormant grant woke. A cure needs a mark on the grants from before the upgrade that outlasts a restore. None was tried.

**Test.** `test_an_edge_that_the_key_extended_before_the_upgrade_keeps_its_mail[trigger-add]`, expected to fail.
