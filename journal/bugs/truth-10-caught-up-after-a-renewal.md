# *Caught up* came without a renewed edge's bundle

**Found by** an independent reader of the promises, where it stood as a limit, who then showed it on the real programs.

**How it showed.** A lapsed grant was renewed, and the phone then heard *caught up* with its bundle called *held*. Its relay had just lost the authority, and still had a lease.

**Cause.** A lease proves that the relay misses no committed revocation. A renewal does not commit, so a lease of some seconds' age says nothing of it.

**Fix.** A relay calls mail held for a lapsed grant only under a checkpoint from after the device asked. Until then the verdict waits, and after 3 s it says `checkpoint_stale`. It also
waits for the stream to try an edge again that was renewed a moment ago, which was a second, shorter way to the same verdict.

**Test.** `mail_under_a_lapsed_grant_counts_as_held_only_by_a_checkpoint_from_after_the_request`.

**Dropped on paper.** Making `grant add` wait out silent relays like a revocation. A rule's renewal has no command to wait in.

**Cost.** A phone with unexpired mail under a lapsed grant waits for the next checkpoint, up to about a second, before each *caught up*.
