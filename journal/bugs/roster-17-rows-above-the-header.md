# Rows above the header were dropped without a word

**Found** by an independent tester of the operator's tools. A roster that was sorted with its header lost the rows above it, with exit 0.

**Cause.** Up to 49 lines above the header were taken for titles. Only lists of devices checked them.

**Fix.** Rosters and grants refuse a line above the header that reads as a row: it has a known mission or the header's width, or two ends and a validity.

**Test.** `crates/operator/tests/leavers.rs`: `rows_above_the_header_are_refused_and_titles_and_tags_are_not`.

**Cost and limits.** A title that is as wide as the header, and fills the name's and the mission's cells, needs a `# `.
