# truth-932: a backup can ask custodians from too late a time (open for snapshots with memory)

[The review](../clocks-and-new-grants.md#review) has the fix for backups on disk. What is left cannot be ended without making a common answer vague.

Take two phones that queue a bundle while they are offline, and have missed a blackout.

1. The first then connects, for the first time.
2. The second is a snapshot, with its memory, from before its original connected. The original found the network's time behind, signed an earlier time, and delivered the bundle. The snapshot resumes just when the network's time has made up the difference.

Both have the same store, the same process and the same readings of every clock, and they hear the same time. So they ask the same question, and get the same word. It is true for the second only if it covers every time that an original can have signed, and nothing bounds that. Custodians that have crashed cannot vouch for all time, so the first phone would hear `unknown` too. That is [phone-200](phone-200-mail-for-a-new-phone-is-dropped.md), which needs only a power cut and a replaced phone.

**Tried.** The commit "Let a running phone that has missed an outage allow for earlier dates too" does just that, and has a test of the snapshot. The quick tests, the simulator's own and 206 seeds passed. The scene `test_mail_for_a_new_phone_comes_or_comes_back` failed with `unknown`, so the next commit took it back.

**The true answer.** After a machine is rolled back with its memory, the word that a bundle never arrived speaks for that copy of the device alone, if the network's time was over a minute behind meanwhile and the relays have crashed since.
