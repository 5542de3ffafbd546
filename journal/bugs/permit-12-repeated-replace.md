# A repeated replacement revoked the new phone

**Found by** an independent tester of permissions.

**How it showed.** With a relay dead, `device replace` printed its invite and exited with 3. The new phone joined, and the repeat revoked it and destroyed its mail.

**Cause.** Each run of the command draws a new request id, so the authority saw a second replacement.

**Fix.** The preview tells of a replacement of the last day whose commit was slow enough to have been called pending. If it is the caller's own and nobody has been told of its commit, the command finishes it, with the same invite.
Otherwise nobody can tell a repeat from a second loss. A phone that has joined then needs `--again`, and one that has not gets a new invite, which serves both.

**Tests.** `a_preview_tells_of_a_replacement_that_may_be_repeated`, and the regression scene for the command.

**Wrong turns.** Taking every recent replacement for a repeat was dropped on paper: a second theft would have exited with 0 and revoked nothing.

**Cost.** A repeat after a change of leader exits with 1 if the new phone has joined, and says that it is done.

**Review.** A reviewer showed that the first fix leaked. If a thief had joined with the invite, a second `device replace` within ten minutes was taken for the repeat, and exited with 0.
Now no run that revokes nothing exits with 0 once the new phone has joined. A regression scene shows it.
