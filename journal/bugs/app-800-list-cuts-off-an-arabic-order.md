# app-800: the list cut off the start of an Arabic order

**Found by** a maintainer, who looked at the app in Arabic at 360 px. Rank 3.

**How it showed.** A mission's row showed its sender's Latin name, and then only the last words of the message.

**Cause.** The line takes its direction from its first letter, and Chromium does not pass over the marks that isolate a name.

**Fix.** The name is in a `bdi`.

**Test.** `test_list_cuts_off_the_start_of_an_arabic_order.py`.
