# Imports and syncs acted on an outdated plan

**Found by** an independent tester of permissions.

**How it showed.** An import of 122,000 rows reopened the edges of people who left while it ran. A phone that was replaced during a `grant sync` kept a withdrawn edge.

**Cause.** Rows were checked against leavings when they were planned, and a withdrawal named the grants that the scan had seen.

**Fix.** The log has what was asked. A file's rows are judged against leavings when each is issued, and go to the names' present phones. A sync logs its edges, and what each loses is worked out when that is applied.
A sync takes turns with other grants, and a release with changes to missions, since a release could likewise reach someone who left meanwhile.

**Tests.** `permissions::overlaps::`, which stops the log so that both commands are planned before either is applied.

**Wrong turns.** The first script still failed once after the fix, with 27 of 40 leavers: their edges were kept by rows that came first, yet their answers said `kept: 0`. A second run did not show it.
We took it for the client's own repeat of a slow leaving, which found nothing to count. A test showed that repeats did answer so, and `kept` is now counted after the change.

**Cost.** An import is judged row by row, so a leaving can fall between two of its rows.

**What the model then found.** [It now overlaps commands](../model-of-overlaps.md), and showed four more. Each but the last has a test in `permissions::overlaps::`.

- A sync reopened a withdrawn edge of someone who left meanwhile. A file's reopening is now judged when it is applied, in one entry with its rows if they are few.
- A roster gave its joiners their further missions in a later step, which undid a leaving in between.
- Answers were false: a row that had been passed over counted as granted, and `device replace --broken` said *delivered* of a phone that had just been revoked.
- Two rosters at once left a joiner in a mission that the second did not list. Rosters now take turns to their end.
