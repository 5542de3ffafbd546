# Proofs in place of waits

## The problem

When a cut from the authority, a death and an old disk fell on one mailbox's three relays, phones waited until the dead relay came back: 75 s in `bench/one-triple`.
We had called that forced. It was not: the stale relay had every bundle, and the restarted one had a lease. They lacked only the proof that the restarted relay's earlier boot had accepted nothing with the dead one alone.
The national incident had a like wait of 21 s, where a relay died while another was still refilling its disk.

Below, north, south and west are one partition's custodians. Each rule went into the model in `crates/relay/tests/survivors` before it was built.

## A survivor without a lease pairs on its peer's word

South is cut from the authority, and north dies. No vacancy opened, since the planner wanted both survivors' reports, and south could not have heard of one.
But south need not shun north: whatever counts south is on south. Only west must. So the planner now vacates north on west's report alone, if west is whole and reaches south.
West then asks south to merge, and says in its answer that it shuns north in a vacancy that is in effect. South is then paired, and the old rule for survivors covers west's restart.

| how south learns that it should merge | |
| --- | --- |
| A pong names the peer's effective epoch, and a stale relay that sees a later one merges all that they share | The trial did that. It merges every shared partition at every epoch, vacant or not, and needs a guess at who is stale |
| The placement goes to south by way of west | South would shun north, and never hear that the vacancy's end is in effect |
| **West sends `Pair` for each partition in which its own merge finds south unpaired** | Chosen. It costs a round trip more. A lost frame means a lost link, and the merge that follows one sends it again |

A placement can still reach a stale relay through a peer, with some other partition's move. So a relay now heeds a vacancy only once its own lease names it.
West cannot pair while south shuns nobody. It used to try every 2 s, and now rests until a pong shows that south has a lease.

**Mixed releases.** A relay of 0.6.0 ignores `Pair`, gives no word, and heeds every vacancy. The model has such a relay as a survivor and as the vacant one. An authority of 0.6.0 opens no such vacancy.

**The planner** is not in the model, which lets any custodian be vacated at any time. `survivors/planner.rs` shows the real one all 1,024 states of three custodians and their links.
At first it vacated beside any unheard survivor, even one that was still being filled. Such a copy cannot pair, and the new vacancy replaces the earlier one that covered it. So the unheard survivor must have last reported itself whole.
We found that by reading, after `--scene incident` had a reconnect of 13 s. With the fix, and without [the spread placement](bugs/custody-1230-spread-placement-forces-waits.md), its longest is 0.48 s.

## A phone hears that a custodian is back

With that rule alone, the trial's phones still took 5 to 10 s. They had failed five times at the restarting relay, and sat out their back-off at the stale one.

| option | |
| --- | --- |
| Cap the back-off | Every phone of a dead relay then dials it that often, for as long as it is dead |
| The stale relay names a custodian that can serve, whenever it delays a phone | Two relays that both cannot conclude would pass a phone back and forth at the speed of the link |
| **It says how long ago a peer came back, and the phone forgets only failures from before then** | Chosen. One recovery buys one dial |

A phone with nothing to send also no longer leaves a relay that lacks only a peer's link for one that has no lease.

## A whole custodian covers a restarted peer's earlier boots

North has whatever counted its present boot. Whatever counted an earlier one also counted south or west, and was there before north's new boot began.
So a pong names its boot, west merges from south when it sees a new one, and from then on north and west are enough, though north has fetched nothing. That is a fact about the past, and needs no lease.

**The model found a loss in the trial's rule.** The trial had checked moves only without restores of the authority. With them: west covers a newcomer's boot before the move is in effect. A restore loses the move, south restarts without it, and accepts a bundle with the replaced custodian.
The authority then hears of the move again, and west's cover still stands. So a merge covers only if the partition's custodians were in effect when it began.

An answer names a boot only if its relay is not whole, and a cover only if it is the asker's. That is at most 10 bytes more for a comparison, and 9 for a pong.
Both other custodians merge all that they share with a restarted relay once more, ahead of routine merges. A survivor that has paired skips that.

## An heir is seated early, and filled later

A vacancy leaves two custodians that count, so a second death stopped accepts until its lease was out: 11 s. The first seat stayed empty for a minute only because a move copies everything.

| option | |
| --- | --- |
| A stand-in that the placement does not name | Unsafe: the two absent custodians return whole, and say *caught up* without its bundles |
| Replace after 10.2 s, and fill at once | The trial. Every slow reboot then copies a relay's whole disk, and evening out copies it back |
| A flag in the placement that tells the heir to wait | Relays can read that from the vacancy and the heir's epoch, which are there already |
| **Replace after 10.2 s. The heir rests, and a second move hands the seat back** | Chosen. Both are ordinary moves, so a relay of 0.6.0 takes part safely, and only fills at once |

The heir ends its rest by itself, so a second fault needs no word from the authority. An heir that restarts knows no time yet, and fills.

**Handing back opened a new wait.** A relay that returns from a vacancy is covered by one survivor. One that gets its seat back came after the vacancy's end, and its predecessor, the heir, was never whole.
So until it had merged from both survivors, the death of either would have delayed phones, just when an operator reboots the next zone. The heir has everything that counted it, and a paired survivor all from before.
So the heir now says that it left *unbroken*, and the three together cover the zone.

**What it costs.** A reboot of 10 to 60 s takes two more placements, and the heirs fetch those mailboxes' grants and cards. A phone that reconnects at an heir has its own mail fetched there.
A survivor no longer answers alone once an heir is seated, since the vacancy is over: it needs the heir or the other survivor.

## What the model has tried

| steps | changes of the placement | faults | states |
| --- | --- | --- | --- |
| Words | A vacancy and a return | Any restarts and restores | 3.4 million; 2.1 and 3.6 with a relay of 0.6.0 |
| Words | The same with a record; a second vacancy; an heir | Any restarts and restores; one restart; one restart | 2.5; 2.8 and 3.0; 12 million |
| Covers | None | Any restarts and damage | 42,000 |
| Covers | A vacancy and a return | Any restarts, damage and restores | 8.0 million |
| Covers | A move | One restart and any restores; two restarts | 0.4; 1.2 million |
| Neither | A vacancy, an heir, and the seat handed back, with and without a record | One restart | 4.1 and 6.0 million |

Each of eight safeguards for words, seven for covers and three for heirs, taken out, loses a bundle. New runs over 0.5 million states are left out of CI, to which the rest add about 15 s of CPU.
Where the placement changes, a covering merge is one step, and so is a word where a seat moves.
The ignored tests have further cases that have not been run to their end on this model: words beside a survivor's move, words and covers together, and covers with two changes.

## Figures

Simulated, with `--scene triples`, zones 40 to 120 ms apart, and one seed of each course in each column. The first column is from a trial's like scene on 0.6.0, with other seeds.
A wait for a needed relay counts from its first lease.

| longest wait | 0.6.0 | words and covers | and heirs |
| --- | --- | --- | --- |
| Reconnect: cut, dead, an old disk | 37 s | 0.83 s | 0.82 s |
| Reconnect: an old disk, then dead | Until the dead one returns | 0.44 s | 0.47 s |
| Reconnect: cut, an old disk, dead, as in the national incident | 21 s | 0.39 s | 0.70 s |
| Reconnect: two dead, 15 s apart | | 0.89 s | 0.28 s |
| Accept: two dead, 15 s apart | 11 s | 11.3 s | 0.13 s |
| Reconnect: the worst course, dead and then isolated | 1.45 s | 1.36 s | 1.36 s |

On real processes, `bench/one-triple cut_authority` had a longest reconnect of 2.7 s and a p99 of 1.1 s, for 75 s before. That was one run of an unoptimized build with words and covers, and its history passed.
Those 2.7 s include the old disk's start: the longest accept, which needed that relay too, took 2.4 s.

**Not done.** What covers and heirs cost in CPU with thousands of partitions has not been measured.

## Review

The rules for words, covers and seats that are handed back were read against the model, and do what it does. Covers rest on the first custodian holding a bundle before it copies it, which `keep.rs` does.
All courses of `--scene triples` pass. `--scene incident` passed only once [the spread placement](bugs/custody-1230-spread-placement-forces-waits.md) was taken back.

The model has only bundles, but a resting heir also lacks the old receipts and the wake tokens. For up to 50 s, a sender that asks it hears of no earlier delivery, and the custodians behind it wait out its wake shift of 5 s.

| option | |
| --- | --- |
| The heir fetches everything but bundles at once | Not built. It would check every receipt's signature at second 10 of each slow reboot |
| **A request for receipts goes to another custodian, and an heir calls last** | Chosen, for every newcomer. Every relay reads from the placement who is one. Beside a relay of 0.6.0, which keeps the old order, a phone may be woken twice |

While any of its copies rests, a relay writes no milestone. If it reboots then, and a second custodian is dead, its last minute of mail waits until that one is given up. That costs only time, and is left as it is.

## Heirs in the incident

On 15 machines with a quarter of the target, the incident's slowest 1% had two causes at heirs. With the three changes below, [one later run there had neither, and another had the second again](where-the-time-goes.md#the-quarter-again), at an heir whose host took half its cores.

| what happened | change |
| --- | --- |
| In the rush an heir repaired up to 80,000 bundles a second on its serving thread, while its phones stood in line for 3.2 s. A busy relay still ran four merges | While phones wait for 0.1 s, one filling merge runs |
| A survivor's restart of 4 s ended the rest of a dead relay's heirs. One of them copied 370,000 bundles amid the storm, and the dead relay came back with its disk | A rest ends only once a survivor has been silent for 10 s |
| A relay restarted beside an unfilled heir, and went through its 800 partitions in order. The third custodian hung 5 s later, before 28 of those with the heir had had their turn, and their phones waited 25 s | Partitions whose other two copies do not both seem whole go first |

**A wrong guess.** We thought that a restarted survivor must pair again to be enough with the heir, and wrote that rule, which the model has always allowed. But a simulated course of those faults passed without it.
The merge that makes it whole also *covers* the heir's boot. So only the order was at fault, and the rule was not kept.

**Not built.** To let the heir fill those partitions at full pace would take its thread just when phones have come to it from the dead relay.

**On one machine** the changes show no gain. `bench/harrowgate --scale 0.3 --relays-per-zone 3 --regions --incident-only` on ten cores of a busy host had a reconnect p99 of 0.66 s before them and 0.68 after, and a longest of 1.0 and 1.3 s, in one run each.
The 7.3 s that a build with the spread placement had did not come again. In both, a third of the slowest phones' time was the driver's own, and most others came in the two seconds after a relay's start, when its merges fill those cores.

## A restart beside a starved heir

On separate machines, a relay restarted while its partitions' heir had under half of its cores. The survivor hung 5 s after that relay was up, and [phones waited for up to 39 s](where-the-time-goes.md#the-quarter-again).
We had put that down to the heir's filling. But an heir need not fill for this: the restarted relay is enough with it, once it has merged from the survivor and so covers the heir's boot.

A course of `--scene triples` gave the same wait. West goes silent at second 1, and each step of its heirs costs 5 or 10 ms from second 15 on. North starts on an old disk at second 20, and south goes silent from 24 to 50. It showed two causes.

| cause | change |
| --- | --- |
| North merged from south before the heir's first pong had named its boot. That merge covers nothing, and no other was due for a minute. North was whole, and still could not conclude | *Cover:* a newcomer's first pong has a returning copy merge from the third custodian again |
| Half of the partitions asked the heir first, and those merges kept their places for as long as the heir took. Others had not asked south by the time that it failed | *Order:* a returning relay's merges from a newcomer go behind those from other custodians |

The longest reconnect, in seconds, over eight seeds from 410000000. A wait of 26 s or more lasted until south was back.

| partitions; a step's cost | neither | order | cover | both |
| --- | --- | --- | --- | --- |
| 24; 10 ms | 27 in two seeds | 27 in two | 1.6 at most | 1.6 at most |
| 1,024; 10 ms | 26 to 27 in all | 26 to 27 in seven | 1.8 to 4.4 | 2.1 to 3.2 |
| 4,096; 5 ms | 27 to 30 in all | Not run | 27 to 28 in four, and 4.6 to 7.5 | 4.6 to 9.5 |

What is left is the time that the starved heir takes to answer. So the course is not kept, since it would need a bound of its own. Each cause has a test in `crates/relay/tests/logic/heirs.rs`.
