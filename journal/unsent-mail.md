# Unsent mail is kept, and can be sent again

**The problem.** A bundle's body was erased as its last copy left the queue, whether relays had taken it or not. After two reboots a valid bundle cannot be sent (truth-763), and so was lost. So was one that expired offline, or had no grant yet. Only the web app could send such mail again, from its own history and a list of files that the device kept for it.

## One row, and no new state

A copy that leaves the queue without relays having taken it whole gets a row. A bundle with a row is not erased and not forgotten. Whether it is listed, revoked or confirmed is worked out from the copy, the directory and the outcomes.

A wrong first guess was that the row belongs with the copy's end. But a bundle that expires on the phone has its header accepted first, and the body went at that moment, before any end was known.

| where to keep it | verdict |
| --- | --- |
| Move body, files and terms into a record of its own, as the app's list did with files | Other recipients may still need the same body, so it takes a copy or a count of users |
| **Leave it in place** | Chosen. Deciding to erase costs one more read of a table that is mostly empty |

## When it goes

| rule | verdict |
| --- | --- |
| When its outcome is confirmed | `send`, `recv` and the gateway confirm an outcome as they tell it, so nobody could answer with `resend` |
| Only when the application says so | An application of 0.6.0 never does, and its disk would fill for good |
| **After 30 days; or for room, once its outcome is confirmed** | Chosen. An application of 0.6.0 that confirms is refused no mail that it was not refused before. One that never confirms holds 30 days of failures at most |

The app keeps a message for as long as it calls her, with `sets_aside`. That flag also meant that the store is never restored, which is now `is_never_restored`.

A resend copies files, and on a full disk that would have taken the room from the very bundle that it copies. So a row notes that a resend has begun. At first only that bundle was spared, and the simulator showed one resend erasing the eight that were to follow it. Now nothing goes while a resend is unfinished, for an hour at most.

## Sealing anew

Handing the old pieces to the new bundle needs no room, and the app did that. But a file's id is its last piece's, and relays may have fenced that id as the first bundle ended. Pieces that two bundles share would also need a count. So files are opened and sealed again, which costs a second copy for a moment.

## Revocations

The state does not say enough: `in_doubt` has four causes, and a bundle can expire first and lose its edge later. So a copy counts as revoked if its state says so, if its recipient's last grant has ended, or if that grant follows a revocation which the bundle is not known to follow.
Naming the recipient was considered as the way to insist. A loop over `unsent` does that without thought, so it takes a flag of its own.
A phone that has not heard of a revocation cannot apply this at the call. The [review](#review) says what stops its resend.

## Left

A bundle that relays accepted is erased, as before, and so is a file that fails after its bundle was accepted. Keeping those until the receipt would hold every sent byte on the phone for days, where a thief finds it.

## Review

**A resend passed a revocation that its sender had not heard of (permit-924).** `postern resend` queues before it connects, so this was the usual case. A bundle expires, the recipient's phone is replaced, and the new bundle is provably newer than the revocation. On real processes the new phone read it, and nobody had said `--despite-revocation`. A rescue opened the same gap, since it forgets the directory.

| option | verdict |
| --- | --- |
| Connect before each resend | A resend would need a connection, and a revocation can still come a moment later |
| Keep `is_revoked` through a rescue | It covers only what the device had heard |
| **The new bundle takes over the first one's [floor](clocks-and-new-grants.md)** | Chosen. The rule that keeps old mail off a new grant then judges both alike, with no new record. With `despite_revocation` the floor is the resend's own |

The cost: if the first bundle had no proof of its age and the directory is lost, the new one can end as `in_doubt` though no revocation lies between them.

**An order was erased for a member whom its resend left out.** An order for some members goes only to those whom the mission reaches now. The others, such as one whose edge is held, lost their rows and counted as sent again. They now keep them, and naming one is refused.

These held: mail that was written after a reboot for a replaced phone goes again on request, from the library and the app; and the present app sends what 0.6.0's app had set aside, with its file.
