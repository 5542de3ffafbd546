# `recv >> file` glued a bundle to a torn line

**Found by** an independent tester who followed up leads.

**How it showed.** `recv` was killed, or its disk filled, in the middle of a line. The next run appended the bundle to that stump, so that no line parsed, and erased it.

**Cause.** Nothing looked at how the file ended.

**Fix.** If the file does not end in a newline, or cannot be read, `recv` starts with one.

**Tests.** `applications::recv_ends_a_torn_line_before_it_appends`.
