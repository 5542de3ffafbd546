# http-600: the admin API ignored `Idempotency-Key` on most routes

**Found by** an independent tester of the operator's tools.

**How it showed.** A late repeat of an operator's revocation revoked the name's new key. The same held for relays and write-offs, a late joining undid a leaving, and a late rule undid a later one.

**Cause.** A key only gave a request its id, and only restrictions, replacements and syncs of grants have one.

**Fix.** Every route's work goes through `Desk::work_once`. It makes an id from the key, the path and the body's bytes, sends each change under that id, and has the authority note the answer before the caller gets it. `Call::log`, which every handler uses, refuses a change under a noted id. So a repeat that finds nothing to do is answered as before, and a new route cannot overlook the key.

**Test.** `a_late_repeat_under_its_key_changes_nothing_on_any_route`.

**Considered and dropped.**

- An id in each request mends two routes and leaves the others, since most changes make no revocation.
- An id from the authority's request does not repeat: an operator's renewal holds the name's present key, and a new operator's a random one.
- To refuse every repeat would lose the invite of a device whose first answer was lost.
- A note by the authority, in the change's own entry, would refuse the client's own second attempt after a change of leader.

**Cost.** One card and one round through the log for a keyed change. A first try that was answered with 503 was not noted ([http-694](http-694-unanswered-change-is-not-noted.md)).

**Review.** Repeated twenty keyed changes at once, and four after an election, a blackout and a restore. Ran it against an authority on 0.5.0. That found http-690, http-691 and restore-693.
