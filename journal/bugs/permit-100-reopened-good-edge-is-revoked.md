# permit-100: `revoke --issued-by` destroyed the mail of a good edge that the key had closed and reopened

**Found by** an independent tester of the operator's tools.

**How it showed.** A good key makes the edges, and mail is accepted. The lost key narrows the rule and widens it again, or does the like with a membership or a sync. The command revoked those edges for good, with the mail.

**Cause.** Reopened edges counted as the key's own, whoever had issued them.

**Fix.** They are only suspended, unless the key has issued them alone. A resumption must not open what only the key's reopening permits, such as a leaver's explicit grant. So if the key was the last to reopen an edge, the explicit term that it brought back ends.

**Test.** `test_a_good_edge_that_the_key_closed_and_reopened_keeps_its_mail`, and `an_edge_that_a_key_has_reopened_closes_again_and_keeps_its_mail`. The model had copied the mistake.

**Cost.** Such an explicit edge waits for `grant sync` or `grant add --regrant`.
