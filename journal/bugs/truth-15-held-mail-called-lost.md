# `send` said that held mail would not arrive

**Found by** an independent tester who followed up leads.

**How it showed.** A member left while `send` waited for another recipient, or a keyed `send` was repeated after her leaving. It exited with 1 and "it will not reach". She returned, and got both
the bundle and its replacement.

**Cause.** `send` took every state that has an explanation for a final failure, and `held` has one.

**Fix.** `held` exits with 3, like a bundle that waits in the outbox for the same edge. The words for `unknown` were false in the same way: relays may still have such a bundle, so `send` now says
"may not reach", and advises cancelling before a resend.

**Test.** `send_does_not_call_held_mail_a_failure`.

**Cost.** A script that took exit code 1 for a hold now sees 3.
