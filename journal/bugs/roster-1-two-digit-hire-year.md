# A hire date of `15-Mar-98` kept a leaver in

**Found** by an independent tester of the libraries. A sync exited 0 with no leaver, and she collected the next order.

**Cause.** Every year of two digits was put after 2000, and any hire date after the last day counted as a rehire, even one in 2098.

**Fix.** Short years run from 1969 to 2068, as in POSIX, and a rehire counts only once its day has come. The window alone would have left `15-Mar-65` wrong. The window made a new doubt: `31-Dec-99` is also how a spreadsheet shows "never", so as a last day it stops the run. A hire date that cannot be read stops it too, where it decides.

**Test.** `crates/operator/tests/leavers.rs`: `only_a_first_day_that_has_come_is_a_rehire`.

**Cost and limits.** A rehire whose first day is more than a day ahead stays out until then.
