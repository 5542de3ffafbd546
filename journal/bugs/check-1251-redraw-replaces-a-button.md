# check-1251: a redraw replaces the button that an officer is about to click

**Found by** CI on two loaded hosts: the click on *Take back* met a stale element, just after the order had been sent again.

**Cause.** `fill` patched children by their position, so a button was replaced whenever a remark came or went before it. An officer's click was lost if that happened between press and release.

**Fix.** Nodes now come and go at the first place where the old and the new differ, so all behind it stay. Having the test's driver find the element again would have hidden the lost click.

**Test.** `two_officers_work_a_shift` holds on to the button while the remark comes.
