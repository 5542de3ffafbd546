# restore-1638: after a restore, a release can free mail that a narrower rule holds

**Found by** the model of [interrupted commands](../interrupted-commands.md), in seed 420002046. It is open.

**How it shows.** `ben` has long left `blue`, where all talk and `ana` still is. Both are in `red`, whose rule is narrowed to `leads`. The authority is restored in the middle of that command, and then holds his edge to her. `quarantine release --device ben` later frees his mail on it, as if it were a leaver's last reports. Without the restore, that mail stays held.

**The likely cause,** by reading only. The relays gave the rule back without the hold, so a review made the hold, and marked it as `has_run_out`. For such a hold, `last_reports` counts every leaving of the sender, however old.

**What to do.** Read the release's preview, which counts what it will free.

**A fix** would mark a hold as run out only if a permit's end has passed. By reading, that alone is not safe, for two reasons.

- The mark is worked out as an entry is applied, and is part of the revocation. Entries of 0.6.0 must go on making the same revocations, so the new rule needs a change of its own in the log.
- After a restore, `resume_closing` holds the rest of a leaving hub's edges under a later number and date. No permit's end has passed there either, and only the mark lets her last reports be released.
