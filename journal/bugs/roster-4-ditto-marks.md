# Two ditto marks hid the rows between them

**Found** by an independent tester of the libraries. `revoke --file` said *committed* for three of four listed phones.

**Cause.** Two stray quotation marks make one valid cell of several lines, so a stricter CSV parser would not have helped. Only a quote that reached the end of the file was noticed.

**Fix.** Every reader refuses a quoted cell whose lines have the shape of rows, or that opens or closes as a ditto mark does (`sheet/quotes.rs`). In a list, each further line of a quoted cell is also held against the devices' names, since a bare name has no shape.

**Test.** `crates/operator/tests/leavers.rs`: `no_row_vanishes_between_two_quotation_marks`.

**Cost and limits.** A note of several lines, one of which has as many separators as a row, is refused.

**What the fix broke.** It refused an address of two lines in an early column. Such a cell now passes if each of its separators has a space behind it, the row's own have none, and its first line is too short for a row. The test is `an_address_of_several_lines_is_one_cell`.
