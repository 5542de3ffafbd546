# console-3: six small faults of the console

**Found by** an independent tester of the console.

| how it showed | cause | fix |
| --- | --- | --- |
| The sheet of invites kept an outage's error | It was fetched once | It is tried again until it has come |
| A mistyped mission was made with no question | Adding a device makes its mission | The dialog says that there is none, and goes on only at a second press |
| A namesake's quarantine could not be opened from the list | The link had the name, which two people share | The page finds the device as the device's own page does |
| Replace said *quarantined* of a broken phone's mail | Its opening sentence ignored the tick | It names the exception |
| Names on one line, or with a curly apostrophe, were refused | A line was read as a table's row, and the two apostrophes differ | The console splits one line at its commas. Every list tries the other apostrophe, after the name as written |
| A refused Replace was audited as *revoke* | Its preview is a revocation's | It first asks whether a replacement would be refused, as the command does |

**Dropped on paper.** A file of one line is still refused, now with the right advice: `hq,ana` may be an edge without its header, and `--yes` shows no preview.

**Tests.** Five in `commands/browser/`, and one in `commands/lists.rs`. Each failed without the fix. The reworded sentence has none.

**Cost.** One more request before Replace's preview, and before a device is added. A list with an apostrophe needs one look-up of its names.

**Review.** Only read. Nothing was found.
