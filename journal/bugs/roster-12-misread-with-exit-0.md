# Five kinds of input were misread with exit 0

**Found** by testers of an earlier release: a mistyped mission, a cell of missions, a row of tags, a title with a comma, and a status behind a name.

**Cause.** `mission set` made whatever it did not find. A cell was parted by one kind of mark only. A row of tags was a row. A title that had the word `devices` was a header, so the other column went unread. Three statuses behind a name were known, in one spelling each.

**Fix.** `mission set` makes a mission only with `--talk all` or `leads`, and not if it may narrow one that is a slip away. Cells are parted by every mark, and a new name that is made up of known missions stops the run. HXL tags are skipped. A device's name in a list's unread column stops the command. A word of leaving in a name counts or stops the run, and so does any new note behind a known person's name.

**Test.** `narrowing_makes_no_mission`, `a_cell_may_list_several_missions`, and three tests in `crates/operator/tests/leavers.rs`. Each case has a scene.

**Cost and limits.** `--talk leads` with a name that is far from every mission's still makes one, since that is how a rule is set ahead of a roster.

**A reviewer's finds.** A title with `by` or `site` in it still hid names, and rows of names such as `#truck1` were dropped as tags. A header that reads as prose now excuses no column, and only the row under the header can be tags.
