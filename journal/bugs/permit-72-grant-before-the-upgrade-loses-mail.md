# permit-72: an edge that the key had extended by `grant add` on 0.3.0 was revoked, with its mail

The scene with an earlier release is now `upgrade::restrictions::an_edge_that_a_lost_key_has_extended_keeps_its_mail`, on [a sample](../floor.md).

**Found by** trying the relatives of permit-66 on the real programs. By reading, `grant sync` and a rule did the same.

**Cause.** Release 0.3.0 kept only a grant's last issuer, and the audit does not say which rows of a command were new.

**Fix.** Every release has begun a grant within 2 s of the issue that made it. So one that begins earlier than that before its first known issue had an earlier one. Such an edge is suspended and withdrawn, and its mail is kept.

**A wrong guess.** We had thought that this needs a mark on the grants from before the upgrade, since an uncertain time or a dormant grant could look alike.
But a leader whose bounds are wider than 2 s dates nothing by them, and a dormant grant inherits its edge's first issue. A mistake would also only keep mail on a closed edge.

**Test.** `test_an_edge_that_the_key_extended_before_the_upgrade_keeps_its_mail[trigger-add]`.

**Cost.** The mail waits for `grant sync` or `grant add --regrant`. An extension within 2 s of the grant's making is not seen.
