# custody-48: a next phone's mail passed a parcel that the recipient had dropped for a moment

**Found by** trying what custody-6 had left unplayed.

**How it showed.** An old phone's first bundles had expired, and the relay sent one header for them a moment before the recipient's clock agreed. The recipient dropped it and the valid bundle behind it, to fetch them again.
The next phone's "do not advance" came meanwhile, ahead of the old phone's "advance". We showed this with the real library and scripted frames. On real processes the window is the difference of two clocks.

**Cause.** Only a parcel that had found no room held up the next phone's edge. One that waited for the clock, or for a damaged body to come again, held up only its own.

**Fix.** Any dropped parcel of an earlier phone does, unless it lacks its predecessor. A relay gives a next phone's mail only after a comparison, so that predecessor was never accepted, and may never come.

**Test.** `a_next_phones_mail_waits_while_the_earlier_ones_waits_for_the_clock`.

**Cost.** The next phone's parcels are fetched twice in that case. The library keeps an index of the edges from former phones.
