# `confirm` after a restart did nothing

**Found by** an independent tester of the clients.

**How it showed.** An application stored a number, was killed, and confirmed that number at its next start. The call returned normally, and the bundles came again.

**Cause.** The number was cut to what this process had shown. That guards a standby and a restored phone, whose numbers mean other bundles.

**Fix.** The store keeps how far it has been shown, written before `next_events` returns. A higher number is refused.

**Tests.** `applications::a_number_can_be_confirmed_after_a_restart_if_it_was_shown`.

**Cost.** One more sync of the disk for each call that returns bundles. If that write fails, as on a full disk, the bundles are given out all the same, and only this process can confirm them.
