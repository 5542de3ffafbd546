# `recv` gave up in the middle of a backlog

**Found by** an independent tester of custody.

**How it showed.** With 80,000 bundles and a reader that took a millisecond a line, `recv` exited with 3 after 55,296.

**Cause.** It judged progress by traffic, and the download had ended long before the printing.

**Fix.** Lines that are being read count as progress too.

**Tests.** The script `recv_cuts_off_a_long_backlog`. `bad_days::a_slow_reader_is_given_the_whole_backlog` shows it with 300 bundles, in the 30 s of the default timeout.
