# restore-1634: after a restore, a sync's repeat can leave a returner's edge held

**Found by** the model of [interrupted commands](../interrupted-commands.md), in seed 420001287. It is open. Seeds 420002034, 420002082 and 420002388 end alike, the first after a `mission join`.

**How it shows.** A sync in parts brings someone back into a mission. The relays have her return and her card, but not the later part that reopens an edge of hers, when the authority is restored. The repeat finds her in the mission, and succeeds. The edge stays held, and `status` says at most that she can write to nobody. No mail passes wrongly, but what waits can expire.

**Cause.** A hold that a restore has brought back reopens only for a change that brings its permit about, since the restore may have lost the hold's cause (`permits_anew`). The repeat changes nothing.

**What to do.** `postern why` names the restore as the cause. Give the mission its rule again, with `mission set --talk`.

**A fix** could count a return that is later in the list of revocations than the hold. But it must not reopen an edge whose hold was for a narrower rule that the restore has lost.
