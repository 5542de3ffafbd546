# Marks have owners, dates and one verdict

Replaced in 0.7.0 by [kept requests](kept-requests.md).

## The problem

[The brake](held-up-restrictions.md) keeps deliveries closed for a restriction that the authority cannot serve yet. Testers found seven bugs in it, restore-200 to -206.
Four let the phone collect, two stopped everyone's mail for no good reason, and one had `status` advise the revocation of a good phone. They pull against each other: marking sooner
ends restore-201 and worsens -206, and dropping more marks ends -205 and worsens -202. None made a mark act, so the mechanism stayed. Where two still pull, closing wins.

## The model came first

`restore::brake_model` walks the real leader through 24 random steps: elections, blackouts, restores from any earlier backup, four kinds of cut, repeats, givings-up, and changes to a key,
under valid, newer, expired, revoked, limited and unknown keys. Callers hang up after 0.3 to 4 s. It checks only what they were told:

- In an outage, a valid key's cut is logged, or hears that deliveries stay closed. No lease follows that until it is repeated or rightly given up.
- Keys with no right leave no lasting mark, no mark acts, and the root key reopens.

Its first seed failed on the old code. On the new code it found one fault twice, which no scene had. A key that is newer than the backup was turned away unmarked while
the reign's first entry was under way (seed 6). After a fix that counted all proposals, the same happened while a restore was logging what relays gave back (seed 332). Now only marks count.

## The design

| question | answer | what else was weighed |
| --- | --- | --- |
| When is a mark set? | At once if the log is closed or knows no relay, or most nodes have restarted. After an election, only while relays stay unheard. The request stays parked for 3 s, and is told of its mark | Always marking is restore-206. Finishing a parked request after its caller has gone needs no timer at all, but is 0.4.0's kept request again |
| What of the questions before a cut? | `Intend` tells the link what its next request leads up to. The leader marks that if the step is unserved, and lifts it when the last step is logged | A hold that the command sets and lifts by requests of its own. A command that dies between the cut and the lift would leave deliveries closed |
| What closes nothing? | Previews, syncs and rules. They say so | A nightly `device sync` would stop all mail after each power cut until the next night |
| Whose mark lasts? | A whole log judges each once, before it serves any change, and logs the verdict. It goes by what the key was at the last checkpoint or commit | Judging at every poll, and refusing changes to a key that has a mark. That also needs a refusal for moving the phone, and for whatever comes next |
| Who gives one up? | Its key, a full admin or the root key, but no key whose revocation another admin has marked | Two admins who mark each other need the root key. Letting either go first would favour the thief |
| What does a restore keep? | The marks of all three nodes' replaced data, but not of a log that another has gone on from. A lift counts only once a checkpoint follows it | Merging into each node's own backup is simpler, but only one backup begins the history, and its node may be the wiped one |
| A revived mark? | It keeps deliveries closed, and `status` says to give it up | Dropping it by its date would let a clock that is behind open deliveries |

The date, the verdict and the names for a limited key go where 0.4.0 kept a whole request. So no stored format changed.

## Wrong guesses

- That relays' last checkpoint names every committed revocation. A relay saves one only every 5 s, so after a power cut a key that had just been revoked still passed for valid. The model's relays save
  every one, and only the scene showed it. The cards of commits now count too.
- That any repeat may lift a mark. A late repeat of a committed revocation has the same cutoff as that of the name's next phone, and lifted its mark. It no longer does.

## What it costs, and what is left

- More commands can stop all deliveries until they are repeated. A revoker can no longer give up another key's request.
- `device replace`, and a restriction with a list or a length in `--since`, take one more round trip for each step.
- A mark's date is by the nodes' wall clocks. If those were ahead, or all relays lost power within 5 s of a giving-up, a revived mark passes for fresh. `status` shows the date.
- A key that expired in the last 5 s before a restore, or a limited key that names over 64 devices, keeps its mark until someone gives it up.
- Wiping all three nodes forgets the marks. Nothing else is running then that could hold them.

**Review.** An independent reviewer tried it on real processes. These held: two old disks beside the node that has the mark, a mark of 0.5.0 through a restore, 0.5.0's `revoke` at a new
leader, phones that are newer than the backup, two admins who revoke each other (the root key reopens), a disk that fills during a backup or a purge, and a snapshot to a full follower.
The change had brought restore-230 and -233, and missed -232 and -242. Those are fixed. It also found restore-231 and -234 to -241, which include the limits above. [A later design](marks-that-travel.md) ended most of those. The two tests whose set-up
changed are as strict as before: both still follow, or fail on, "repeat that now".
