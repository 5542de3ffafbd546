# phone-65: mail that came while the wake token was taken back caused no call

**Found by** an independent tester of the clients.

**How it showed.** A phone took its token back, got mail, and set a new token. No call came.

**Cause.** A relay notes no mail for a phone without a token, and its round looks for old mail only in mailboxes that it has not seen. An empty token kept the mailbox among those seen.

**Fix.** A mailbox counts as unseen once a round finds it without a token, or mail comes while it has none. The first alone would miss a token that is set again within one round.

**Test.** `test_mail_that_came_while_the_token_was_taken_back_causes_a_call`.

**Cost.** None.
