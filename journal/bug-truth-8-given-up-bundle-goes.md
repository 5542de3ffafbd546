# A bundle that was given up goes after a restore (open)

**Found by** an independent reader of the promises, where it stood as a limit, who then showed it on the real programs.

**How it showed.** A sender was told `no_grant`. The edge was then granted, the phone was restored from a backup that held the bundle, and it was delivered.

**Cause.** Giving up is recorded only in the phone's own store. With no edge there are no custodians to tell.

**Not fixed.** We wrote no code. On paper, the sender's own custodians could keep the ids that it has given up, and name them in the Welcome. Or the original could fence the id once a
grant appears, which fails if it is lost first.

**Dropped on paper.** Giving up every bundle that is older than its grant. A phone that queues offline for a new contact would lose its mail.
