# roster-1630: a leaver's return reopened an edge to someone whom the roster lacked

**Found by** the model of [interrupted commands](../interrupted-commands.md), in seed 420001044. It needs no interruption, and the model had the same fault: only the sync's repeat disagreed with it.

**How it showed.** `ana` had an explicit grant to `ben`, and was off the roster. `mission leave` took `ben` out of his last mission. A roster then listed `ana` and not `ben`. Their edge reopened, and he got her mail until the next sync.

**Cause.** An unlisted device with no mission became a leaver only if it had an open edge. His was held, for her sake.

**Fix.** An explicit edge counts while it is held too. The model's rule is narrowed in the same way.

**Test.** `a_leavers_return_reopens_no_edge_to_someone_whom_the_roster_lacks`.
