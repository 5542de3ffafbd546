# `yes` under `Left`, and a second column of last days, were ignored

The guessing, and its limits, are ended in [declared-rosters.md](../declared-rosters.md).

**Found** by independent testers of permissions and of field use. The sync exited 0, even with `--column status=Left`.

**Cause.** Yes meant "stays" under every heading but nine. Only the best column of last days was read. A column that was not read counted only if its heading was on a list, and choosing any status column switched that check off for all others.

**Fix.** A past day in a second column of last days stops the run, and yes or no is understood only under a heading that says which way it points. A column that is not read is judged by what it holds (`roster/unread.rs`), and the long list of headings is now that of the harmless ones, so a gap in it stops a run. `--column unread=HEADING` settles one column.

**Test.** `crates/operator/tests/leavers.rs`: `a_column_that_may_say_who_has_left_is_read_or_stops_the_run` and `columns_about_other_things_make_no_difference`.

**Cost and limits.** An unusual column of marks or dates stops a run until it is named. Where HR's status says that a row is active, a mere mark or date under an unknown heading passes, or no wide export would go in. Free text is searched only for plain words of leaving.

**A reviewer's finds.** The first fix let one harmless word excuse a heading, so `Pay Status` kept a leaver whom 0.3.0 had noticed. It let `Full-Time` outweigh an unread column, read `End Date (Probation)` as a last day, and took `unread="Status (Visa)"` for `Status` too. All four are mended.

**Three more of the kind,** which the same reviewer found.

- *Codes under an unknown heading* (`Lage`: `A`, `T`). No list of words can hold these. Where nothing else says who has left, a column now stops the run if it has a status's shape: two to six values, one of them in at least half of the rows. A first idea, to refuse every such column, would have refused `Handset` beside devices' names, so there it takes codes of up to three characters. Headings such as `Type` or `State` are exempt from this rule alone.
- *An active and a terminated row under one id.* Any row that stayed won, as in a rehire's history. It now wins only if it is about another mission, has the later day, or comes later where there are no days (`roster/posts.rs`). Letting the terminated row win would have cut off everyone who has changed posts.
- *A withdrawn hire,* whose last day is before her first, looked like a rehire. A gap of up to 90 days now stops the run.

The tests are the three after `the_further_columns_of_wide_exports_make_no_difference`, and two scenes that failed before. The cost: such files stop until a flag settles them, and `--active NAME` is given for each person. An offer that was withdrawn over 90 days early is [roster-18](roster-18-offer-withdrawn-long-before.md).

**A second review** kept a leaver in four more ways: a `Last Login` that both rows repeat made them tie; she had moved before she left; her missions were listed in another order; and an empty `End Date` counted as a word on who has left.
Days that all her rows repeat no longer count, a later day counts for any mission, cells are parted, and an empty column counts for nothing. So a second post that ends after the first began now takes `--active NAME`.

**The last codes.** `A` and `T` still passed under `State` or `Employee Type`, and under any heading beside an enabled account. We had thought that they must, since `OH` and `IN` must. That was the wrong way round: the harmless codes can be listed, and all others stop the run.
Codes are now passed over only in a row that HR's own status calls active, where a wide export is full of them. The cost is that other countries' states stop a run until `--column unread=State` is passed. The test is `a_few_codes_or_words_that_most_rows_share_may_be_a_status`, which failed before.
