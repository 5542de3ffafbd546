# app-13: "Last up to date" named a time after an order that the app lacked

**Found by** an independent tester of the web app.

**How it showed.** The browser was frozen for 130 s and lost its signal. It then named the moment of its thaw.

**Cause.** Each turn stamped the present while no delay was known, and a dead link counts as good for a while.

**Fix.** The stamp is the time of the relay's last word. A word that waited in the socket through the freeze would look new, so a turn that comes over 20 s after the last one dials again first.

**Test.** `test_frozen_app_says_it_was_up_to_date_after_a_missed_order.py`.

**Cost.** The time can be a ping's period early, and each thaw costs a connection.

**Review.** In Chromium, froze the browser for 65 s and cut its link. It never said "Up to date" afterwards, and named the minute before the freeze.
