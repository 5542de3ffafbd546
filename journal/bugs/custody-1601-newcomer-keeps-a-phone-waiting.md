# custody-1601: a new custodian kept a phone waiting, with no word

**Found by** the simulator's seed 400030123 at `0e53486da`. Rank 2.

**How it showed.** A drain gave a partition a new custodian. A phone collected there, and for over 15 s got neither its mail nor a verdict, though the two other custodians could have served it.

**Cause.** A newcomer's clearances count only once its epoch has taken effect. That mostly takes one checkpoint. But a new leader must first wait out the lease of each relay that it has not heard, which takes 10 s, and the seed had four elections beside an absent relay. The newcomer had the mail from its comparison, and asked for a clearance again and again. A wait for a clearance gave no verdict, since it otherwise ends within a round trip.

**Fix.** A newcomer whose next bundle waits for a clearance tells the phone after 500 ms that it is delayed, as `not_whole`, and names the custodians that are whole. The request stays open, so the mail and a verdict follow once the epoch is in effect.

| option | why not |
| --- | --- |
| Turn all phones away until the epoch is in effect | A phone with no mail is rightly caught up there at once |
| Let the newcomer's own disk count | A restore of the authority can lose its epoch, and no report would then ask it |
| A new reason | Earlier phones know `not_whole`, and already look elsewhere for it |

**Test.** `a_newcomer_that_may_hand_nothing_over_yet_tells_the_phone_that_it_is_delayed`.

**Limit.** The seed's phone has a budget of 81 bytes, which pays for no second handshake. Its call ends with that reason after 8 s, and the next goes to another custodian.
