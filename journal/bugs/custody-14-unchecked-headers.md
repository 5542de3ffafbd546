# A sender's unchecked header spoiled its recipient's reports, or barred *caught up*

**Found by** an independent tester who sent well-formed frames with extreme values.

**How it showed.** One bundle dated twenty years ahead made `cancel` say `maybe`, and reports say *unknown*, for every later sender to that phone. Thirty-six bundles that gave one run id several starts kept their recipient
from ever being caught up.

**Cause.** Admission bounded a header's expiry and horizon, but not its time of queueing, and a clearance grows to cover what it releases. For the second, relays tell runs apart by id and start, and the phone kept one
record of gaps for each id. We put the old key back and traced it: 1,431 rewinds in one `recv` of 8 s.
In each round one start of run 18 opened a real gap, and parcels of later turns were dropped to wait for it. Another start, of a lower place but a later turn, then took that record over as one that only waits.
An edge keeps 16 of those, so it was evicted, and a third start made it anew. A new record has seen no rewind, so the verdict never counted. With one start, turns rise with places, and no later parcel can take a record over.

**Fix.** A relay refuses a bundle that is dated over a minute ahead with `time_uncertain`, and takes it once its time has come. The phone keeps a record of gaps for each id, start and parent.

**Tests.** `admission::a_bundle_that_is_dated_in_the_future_waits_for_its_time` in the relay. The second has only its scene in `regressions/`.

**Dropped on paper.** Refusing a second start at admission. A faulty sender can give each custodian another one, and merges bring them together anyway.

**Cost.** A clearance that was stretched before the upgrade stays as it is, since it may have been used. A phone on 0.3.0 can still be kept from *caught up* until such bundles expire.
