# restore-1241: a command that a new leader resumes can wait too long for a slow relay

Found by reading, and not reproduced. A new leader takes commands before its `SkipNumbers` is applied ([elections](../elections.md)).
`await_grants` counts its rows as the difference of two directory numbers, so a skip in between passes for millions of rows. `Call::spread` then waits up to hours for the slowest relay in reach, in place of about a second. Its answer is still right.

**Fixed:** it counts only the numbers that were given.

**Test.** `numbers::tests::skipped_numbers_do_not_count_as_given`
