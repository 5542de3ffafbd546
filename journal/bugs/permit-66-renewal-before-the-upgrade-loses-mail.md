# permit-66: an edge that the key had only renewed on 0.3.0 was revoked, with its mail

The scene with an earlier release is now `upgrade::restrictions::an_edge_that_a_lost_key_has_extended_keeps_its_mail`, on [a sample](../floor.md).

**Found by** an independent tester of the fixes to `--issued-by`.

**Cause.** Release 0.3.0 kept only a grant's last issuer, so the renewer seemed to be its only one.

**Fix.** A renewal makes no grant. If the audit dates a `grant renew`, and nothing else, at a grant's first known issue, the edge is only suspended. Its earlier term is unknown, and the key may have begun it, so it is also withdrawn.

**Test.** `test_an_edge_that_the_key_extended_before_the_upgrade_keeps_its_mail`.

**Not chosen.** The replay of an old log cannot keep the earlier issuer: a node that starts from an old snapshot lacks it, and all nodes must agree.

**Cost.** The mail waits for `grant sync` or `grant add --regrant`. The fix for [permit-72](permit-72-grant-before-the-upgrade-loses-mail.md) has replaced the look at the audit, and covers every command.
