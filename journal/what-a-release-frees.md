# A release's preview counts what its time frees

**The problem.** The preview of a quarantine's release counted all that waited. A date in 2020 and the true time of the loss both said "5 bundles", where they freed 0 and 3.
A time after the revocation was taken like any other, and delivered the thief's mail for good. The one input that decides the outcome had no effect on what the operator saw.

**The design.** Only relays know when each bundle arrived. The question that the authority already asks them for a preview now carries the time, and each counts its valid bundles from before it.
The first draft used the gate's own comparison, but the time of arrival is only on the disk. Memory has the time of sending, which is the same unless the bundle waited in its outbox, and is never later.
So the preview says "at most": it can count a bundle that will stay behind, and no thief can make it count too few.
The command and the console both show that count. The authority also says when the phone was cut off, if the time is later. The command prints that before it asks, and the console asks a second time, with the focus on *Cancel*.

| option | why not |
| --- | --- |
| Refuse a time after the revocation | A phone that was found again, or only broken, has nothing but good mail. `--before now` is the documented way to free it |
| Read each record, for an exact count | A disk read for each bundle, within the 250 ms that a preview waits |
| Have relays send each bundle's time | A preview of 3,000 phones would carry millions of them |

The same count mends the discard. It was refused after any release, even one that had freed nothing. Now it is refused only while a released bundle may still wait, or any custodian is silent.
The first version believed two answers of 0. A reviewer saw that one may come from a relay that is refilling, or from one on 0.4.0, which knows no such count.

**Cost.** A relay looks at each bundle of the edges in question, and only for a release or such a discard.

**Left as it is.** Resuming a mission is recorded with all its members, also those whom no suspension of the mission held. The summary counts what the signed measure names.
