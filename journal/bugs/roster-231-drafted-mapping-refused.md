# roster-231: a drafted mapping was refused

**Found by** an independent reviewer of the fixes to rosters.

**How it showed.** An export in Windows-1252 had an unread column `Büro`. Its mapping, drafted by `device mapping`, had worked in 0.5.0. Now the sync stopped, and said to save as UTF-8 a file that was (rank 2).

**Cause.** [roster-201](roster-201-mapping-in-a-code-page.md)'s fix refused every unreadable letter, but the draft copies those of the sheet.

**Fix.** A heading that a `column` line names may have one. If it matches nothing, the sheet's unknown column stops the run. Words are refused as before.

**Tests.** `test_drafted_mapping_is_refused.py`, seen to fail without the fix.

**Cost.** None.

**Review.** Only read. A garbled heading that the sheet lacks stops the run, unless it is unread.
