# Only a clock that cannot be ahead lets mail onto a new grant

It ends phone-361 and truth-551, and replaces the last part of [regrants.md](regrants.md).

## The problem

A sender that has missed a revocation must decide whether each waiting bundle is newer than that. Release 0.6.0 had three
proofs: a count forward by the monotonic clock, a count forward by the wall clock across a reboot, and a count back from
the next contact. The last two can be too late, so it asked that two of them agree. phone-230, -231, -232 and -360 each
mended one way in which both were late. phone-361 was the rest: a pause as long as a clock's error leaves every reading
as a sound phone has it, which `such_a_pause_leaves_every_reading_as_a_sound_phone_has_it` shows.

The same counts made two copies of one store judge a bundle differently. So an original left a mark before it carried
a bundle over, and a backup searched for that before it said `in_doubt` (truth-231, phone-440). Where logs were too short
to vouch, the device took the lack of a trace for proof. That was truth-551.

## Options

| rule | leaks | what comes back unsent |
| --- | --- | --- |
| Two counts that agree, as in 0.6.0 | phone-361 | What is written between two reboots |
| Only the grant that the sender knew | No | All that is written for a replaced phone before the sender's next contact. `postern send` queues before it connects, so each script's first send after every `device replace` or regrant would fail |
| **A floor that is fixed at queueing** | No | The same, but only from a sender that has also rebooted, or missed a blackout |

The second was not built. It would delete `follows_at` from devices, but the authority must go on signing that for phones on 0.6.0.

A bundle's *floor* is the time that relays last told, plus what the monotonic clock has counted since, less the drift.
A pause, a snapshot or a reboot can only lower it, and no wall clock enters it. It compares only within one era. The proof needs no more
than the lease does: that no monotonic clock runs over 1% fast.

Every copy of a store has the same floor, so the marks for carried bundles are gone. Two cases remain in which another copy
can have judged otherwise, and end as `unknown`: a bundle that 0.6.0 has queued, and a grant that was signed again after a later blackout.

## `in_doubt` needs a proof

It now says of every copy of the device what *withheld* says: the recipient has not had the bundle. The history checker
had excused it for a backup, and no longer does.

- Custodians must vouch for the old edge, and a lack of traces is no longer enough.
- An undated bundle was asked about from time 0, so any relay's restart would have made it `unknown`. It is now asked about from five minutes
  before its floor, the widest reading by which any copy dates one.
  We first did so in every question. But a search before a take-back reads 0 as "the expiry may differ", and so missed an accepted original. Seed 177 found that loss.
- A joiner's copy of an order that later mail had passed was given up with no question. An original may have sent it in its turn. It now takes the path of any overtaken order.

## Cost

- The web app counts each start as a reboot. A message that is written after a start and before the first connection, to someone
  whose phone was replaced since the last one, shows as *Not sent*, and takes a tap. In 0.6.0 it went.
- A sender that was offline through a blackout and a replacement gets its mail for that phone back. That was the first half of phone-200.
- Such a bundle is `unknown` if a relay has restarted since it last served the old phone, and the bundle can be from within a minute of that.
- A bundle that 0.4.0 has queued for a replaced phone has no era, and ends as `unknown` if the network has ever had a blackout. That was phone-201.
- Four tests and six scenes had demanded that such mail goes. They now demand that it comes back, and that it goes without the reboot.

## Review

**What held.** We read the floor against a stale relay's time, a second process, tickets, 0.6.0's records and a restored authority, and found no way onto a new grant.

**Did users have to lose that mail?** For what is written offline after a reboot or a missed blackout, yes. A browser has no clock that spans two starts but the wall clock,
so the web app is in the position of `such_a_pause_leaves_every_reading_as_a_sound_phone_has_it`. It connects as it starts, so only a message that is written with no connection is affected, and that is kept for one tap.
For `postern send` with the network up, no (phone-933). It queued before it connected, so a rebooted server's first order to a replaced phone failed. It now connects first if it does not know the time, as it always did for an order.
That costs a round trip once a boot, and up to 3 s for each send of a rebooted machine that is offline. A first send after a missed blackout still comes back.

**A backup asked from too late a time (truth-932).** A copy that finds its count ahead of the network's time moves the bundle's dates back, and relays clear handovers by those.
That also takes no outage: a clock that has drifted ahead by over a minute does it.

| option | outcome |
| --- | --- |
| Bound the move by the difference of eras | Wrong. Time that is never corrected adds 1 ms |
| The original leaves a mark | Brings back the topics that this change has deleted |
| Ask from time 0 after every missed blackout | True, but phone-200's sender hears `unknown` again, though it has queued the bundle a moment before |
| **Do so only for a bundle that was in the store when the process started, and had not left** | Chosen. For drift, every question now names the bundle's early bound |

A snapshot with its memory is the same process. Its pause shows, unless that is within 3 s of the lost time. The known issues keep that rest.

**`in_doubt` still had two ways round its proof.** Both were found by tracing seeds in which a backup said it of an accepted bundle.

- truth-936: a bundle of unknown age was called unsent if its recipient had not joined. A backup decided that on the Welcome, by its own old directory. It now asks the custodians unless its directory is current.
- truth-935: a backup that found a mark said `in_doubt` unasked. But marks are also left by a copy that says `unknown`, by a cancellation that says *maybe*, and when later mail passes. It now says `unknown`.
  Two kinds of mark would keep the exact word, for another search with each bundle. A take-back would too, but uses up the edge's fences. Neither was built. Four rules tests and two scenes had demanded `in_doubt` there.

The checker was wrong too. It held `in_doubt` of any accepted bundle for false, as it does *withheld*. A backup knows of no acceptance, and the word is true once the bundle has expired by every copy's date, or a leaving has stopped it.
Another seed lacked a notice for a bundle that its sender was giving up as too old, without a position, when the phone was stolen. Nobody was left to be told, and the check of order now knows that cause.
