# phone-233: a ticket failed in an election, with every lease fresh

**Found by** an independent reviewer of the fixes in the device library.

**How it showed.** After some invites and two changes of leader, one ticket for a mission waited for 10 s and got `members_unknown`. The next came at once. The fix of truth-208 had brought the wait.

**Cause.** The call waits for a fresh lease and a whole directory, but asked again only for want of the lease.

**Fix.** It also asks again while the directory lags.

**Test.** `test_tickets_are_made_through_an_election`, which failed twice of two without the fix. With a ticket only every 200 ms, it had missed the moment.

**Wrong guess.** It first showed after 500 tickets, so we suspected the relay's pacing. Elections with no invites before them had passed.

**Cost.** Such a ticket still waits until the call next asks, which it does each second.
