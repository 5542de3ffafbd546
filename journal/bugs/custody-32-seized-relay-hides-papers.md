# custody-32: a seized relay could hide papers from a phone for good

**Found by** a review of admission, by reading. The device's own logic showed it, and it was not played on real processes.

**Cause.** Nobody signs how far the directory goes, so a relay can leave a card or a grant out. A phone fetched everything again only if a revoked relay was among the twelve that it remembered. But relays write that list, so a seized one could take itself off.

**Fix.** A phone fetches its papers again whenever it hears that any relay is revoked.

**Test.** `the_directory_is_fetched_again_once_any_relay_is_revoked`.

**Cost.** After `relay revoke`, every device downloads its cards and grants once.
