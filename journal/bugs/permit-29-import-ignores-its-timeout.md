# A large import never ended while relays could not save it

**Found by** an independent tester of the fix for permit-20. Release 0.3.0 has it too.

**How it showed.** With two of three relays dead, an import of 20,000 rows with `--timeout 10s` still ran after 45 s. It was sent, and logged, 12 times.

**Cause.** The client started its deadline anew at every sign of progress, also in a repeat that got no further than the attempt before.

**Fix.** Once the leader has given an attempt up, only progress beyond that attempt's puts the deadline off.

**Tests.** `a_repeat_that_gets_no_further_does_not_put_the_timeout_off`, and the regression scene.

**Wrong turns.** Counting every earlier attempt was dropped on paper: a long import whose leader dies near its end would have timed out in the repeat.

**Cost.** Such a command exits with 3 sooner, and must be run again.
