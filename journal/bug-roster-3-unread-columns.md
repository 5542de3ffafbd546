# `yes` under `Left`, and a second column of last days, were ignored

**Found** by independent testers of permissions and of field use. The sync exited 0, even with `--column status=Left`.

**Cause.** Yes meant "stays" under every heading but nine. Only the best column of last days was read. A column that was not read counted only if its heading was on a list, and choosing any status column switched that check off for all others.

**Fix.** A past day in a second column of last days stops the run, and yes or no is understood only under a heading that says which way it points. A column that is not read is judged by what it holds (`roster/unread.rs`), and the long list of headings is now that of the harmless ones, so a gap in it stops a run. `--column unread=HEADING` settles one column.

**Test.** `crates/operator/tests/leavers.rs`: `a_column_that_may_say_who_has_left_is_read_or_stops_the_run` and `columns_about_other_things_make_no_difference`.

**Cost and limits.** An unusual column of marks or dates stops a run until it is named. Where HR's status says that a row is active, a mere mark or date under an unknown heading passes, or no wide export would go in. Free text is searched only for plain words of leaving.

**A reviewer's finds.** The first fix let one harmless word excuse a heading, so `Pay Status` kept a leaver whom 0.3.0 had noticed. It let `Full-Time` outweigh an unread column, read `End Date (Probation)` as a last day, and took `unread="Status (Visa)"` for `Status` too. All four are mended. Still open: unknown codes under a wholly unknown heading, and an id with both an active and a later terminated row, which has the shape of a rehire's history.
