# Which bundles a new grant may carry

In 0.7.0, [a floor that is fixed at queueing](clocks-and-new-grants.md) replaced the way in which a sender decides that its bundle is newer than a revocation.

"The old bundles stay dead" is easy for a relay: a regrant has a new id. The hard part is the sender's outbox. A phone that
is offline goes on addressing the old grant, both before the revocation and after the regrant. The first kind must never go.
The second kind is a valid send, and refusing it is a wrong answer too. Only time tells them apart.

## The first rule, and how it failed

A bundle stayed dead only if its *latest* queue time was before the new grant's start, which is an *early* bound. All doubt
therefore went in favour of sending. Seed 8074457 (on `e9e13e2`) showed the result: a bundle queued at 13.455 s, the revocation
asked for at 13.513 s, a regrant at 13.712 s, and the same bundle handed over under the new grant at 25.8 s. A phone that had
rebooted with its wall clock an hour ahead would have revived an hour's bundles.

The checker saw only the cases in which the bundle had also left before the regrant. It had been relaxed to match the code.

Reading for this found two more ways, which no seed had shown. A bundle queued before its sender had seen *any* grant to
that name went under whichever grant it saw first. And `device replace`, which the simulator does not do, gave the new
grants the old start time, so no unsent bundle was ever "before" them.

## Options

None of the losers was built.

| rule | why not |
| --- | --- |
| Never carry a bundle over | A phone that is offline through a revocation and a regrant loses all that it sends afterwards, for hours |
| Carry it if it is certainly after the *regrant* | Needs no new field, but a send just after the regrant's answer is always in doubt, however long ago the revocation was |
| Date the revoked grant and card, not the new grant | They are reissued a moment after the revocation, so the new grant can arrive first |
| **Carry it if it is certainly after the *revocation*** | Chosen |

A new grant names the grant that it follows and a late bound of that one's end. A bundle goes if the sender knew that grant
to be dead when it queued it, which needs no clock, or if its early bound was past that time. What is certainly older than the
regrant stays dead, as before.

## What is left in doubt

Revoking, granting again and sending, all within the width of the time bounds, would make a valid send doubtful. So the
authority lets a second pass between a revocation and a regrant of the same edge. A person never notices that; a script waits.
We forgot at first that `device replace` also revokes and grants at once, and a command test failed. It waits too.
We first forgot that replacing a phone is a revocation and a regrant in one step, and a cluster test that sent straight
afterwards heard *recipient replaced*. The answer to a replacement now waits out the same second.

A sender with no certain time (rebooted since its last contact, or with the authority's time in doubt) can still be unsure. It
gives the bundle up as `in_doubt`, not as `withheld`. That tells the application that sending it anew will work, and it let the
check that nothing is *withheld* under a grant stay as strict as it was.

## A lost grant, and a date that is too early

A grant names the one before it, and a time by which that had ended. The sender lets a waiting bundle go if it knew that grant as dead when it queued, or queued after that time. Seed 930022180 broke both halves at once ([restore-180](bugs/restore-180-lost-grant-between-revocations.md)).

- **The name.** A restore had lost the second grant and got its revocation back, so the third named the first. We thought of barring every edge behind any revocation of an unknown grant. But ids are hashes of the two phones and a count, so the authority can compute the edge's earlier ids, and look for those among the revocations that match nothing.
- **The date.** We took the name for the whole cause, and the seed still failed. The revocation had been logged after a blackout, while the time was unknown, so it bore a date from before the outage. The new grant's start would do, but a test showed that senders need a second between the two.
  So the time is now that of the commit, or a second before the new grant if that is earlier, and never before the date.

## A time that is surely later

That repair guessed the time from its neighbours, and left three ways open. In seed 943015999 (at `d5e52527`) a bundle was queued at 16.71 s and the edge revoked at 16.82, during the hearing.
The regrant at 16.92 did not wait, since the date looked old, and "a second before the new grant" was then earlier than the bundle. A regrant or a `device replace` *before* the time was known had no true time at all.

| option | outcome |
| --- | --- |
| Let the regrant wait a second after the commit | Mends only the seed's way |
| Refuse regrants and replacements without the time | A replacement also revokes, and must be in the log before the first delivery |
| Go by the commit for every revocation | A silent relay delays it by 10 s, and a replacement's grants go out before it |
| Go by the next checkpoint for every revocation | Needs a stored time for each, and slow disks would put it behind the replacement's answer |
| **A reign notes its first time for each revocation that no checkpoint has followed** | Chosen, and the only one built (`state/blind_dates.rs`) |

No grant leaves the authority before that, so none bears the early date, and the wait for senders counts from the same time. It is a card, so a restore does not move it. The date that operators see stays, since for quarantine the earlier one is the safe one.
The log does not say which dates were blind, so a revocation from just before a change of leader gets the later time too. An offline sender may then give up what it queued during that election.
The old guess stays for what earlier releases logged.

## A time that is believed, and behind

Every machine is off for an hour and boots with the time of its shutdown. A phone counts on through that hour and queues a bundle. The revocation a minute later is dated 59 minutes *before* it.
`corrections::a_revocation_by_a_time_that_is_behind_frees_nothing_that_was_queued_before_it` shows the bundle going on the new grant.

The earlier repairs looked for a better date. Here there is none: the authority's time is all that it has. The fault is in comparing two counts that no running clock connects.

| option | outcome |
| --- | --- |
| Sign the grants again with a later date when the time steps forward | The step may never come, and the first edition is out |
| The phone moves its dates back by what it has counted too much | It cannot measure that across its own reboot, and a ticket is not in its store. A grant can also come before the Welcome that shows the step |
| Never carry a bundle over by time | Deletes every patch above. But after each `device replace`, every offline contact loses all that it sends until it next connects |
| **Times compare only within one *era*** | Chosen, and the only one built |

An era is a value of the checkpoints' `stepped_ms`. A bundle or a ticket keeps the era that it was counted from, and a grant signs its own. A gap that no running machine spans now always adds to the sum: clocks that had missed all of an outage added nothing.
The test is for equality, since a restore can lose a gap's card and lower the sum.

The price: a phone that was offline through a blackout and a revocation gives up what it has queued for that edge, though the clocks were right. [phone-200](bugs/phone-200-mail-for-a-new-phone-is-dropped.md) has since ended most of that.

`blind_dates.rs` stays, and a second reading found no hole in it. After a reboot, eras make it needless for phones of 0.5.0. But phones of 0.4.0 read no era, and the time can also be unknown while machines keep running, which is no step.
Phones of 0.4.0 keep the leak of this section, since only the sender can know what it has counted from.
