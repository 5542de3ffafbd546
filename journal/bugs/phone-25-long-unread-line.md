# `recv` hung on a line longer than the pipe

**Found by** a tester of the clients.

**How it showed.** With a stalled reader and a bundle of 100 KB, `recv --timeout 2s` never ended, and kept the collector's lock.

**Cause.** The timeout began only after a blocking write had returned.

**Fix.** A bundle's line goes in pieces that the pipe has room for.

**Tests.** `applications::recv_gives_up_on_a_long_line_that_nobody_reads`.
