# check-1251: a redraw replaces the button that the desk's test is about to click (open)

**Found by** CI at a load of about 200: the click on *Take back* met a stale element, just after the order had been sent again.

**Cause,** by reading. The driver finds an element and clicks it in two requests. `fill` patches children by their position, so a button is replaced when the nodes before it change. An officer's click would be lost only if that happened between press and release.

**Open.** No fix has been tried. Either `fill` keeps a button whose meaning stays, or the driver finds a stale element again.

**Test.** `two_officers_work_a_shift`, by chance.
