# With one relay dead and the others restarted, phones got nothing

**Found by** two independent testers. The delay was a stated limit, but the docs promised "all other bundles" meanwhile, and an end to it by a write-off. Neither was true.

**How it showed.** Accepted bundles that both running relays held expired while their recipient was connected.

**Cause.** A restarted relay is not whole, and one that is not whole streamed nothing before a conclusive comparison. That needed the dead relay. The placement never said that a custodian was written off, only who replaced it, so
without a successor the wait went on.

**Fix.** There are three parts.

- The placement records that two survivors have merged. Their two disks are then enough, on the same ground as all three: at most one is old. The model in `tests/survivors` has the rule, and loses a bundle without either of its two safeguards.
- The placement names written-off custodians, and nobody waits for them.
- A relay notes on its disk, once a second while mail comes, that it is whole. After a restart such a note proves nothing about the present, but even an old disk has all that came before its own note. So two relays
  that cannot conclude still release what is older than both notes, and any run that the phone has begun, and say *delayed*. They do so only while a single source is unheard, or a cancellation could be missing too.

**Tests.** `two_survivors::` in the relay, the model, and `the_placement_records_a_pairing_and_a_write_off` in the planner.

**A restart without a reboot.** The host's memory outlasts a crash of the process. So after each commit, before anything is signalled, the store leaves a mark in a file in `/dev/shm`: the last segment's salt, and how many records it has.
If the next start finds just those records, the disk has lost nothing since its note, and all mail can be put in order. An old copy fails that test and clears the mark, until the relay is whole again.

The mark makes no relay whole, and phones are still told *delayed*. It knows only one host, so it lapses after a minute: the relay may have run elsewhere meanwhile. One that does so within the minute, and comes back on its first host's
stale disk, passes. If the third custodian is dead too and the second missed a bundle, a restored sender's old branch can then come behind its new one, marked `late`. It costs one write to memory for each commit.
The tests are the last two of `two_survivors::`, and the scene `test_a_new_run_is_delivered_by_survivors_that_crashed_with_the_third`.

**What cannot be mended.** If a survivor's host reboots before the two have merged, a *new* run still waits for the dead relay or its write-off. From what the running relays can see, this cannot be told from the case in which one has an old disk, and
a restored sender's earlier branch is only at the dead one. We thought of releasing it anyway. That trades a promise of order for one of time, and a write-off lets the operator make that trade.
A counter at a peer or the authority trails the last commit, so it cannot tell them apart either. Only a third durable write before each accept could, and then one dead relay would stop accepts. The scene with a power cut is expected to fail.

**Cost.** One more placement in each vacancy. A record of 30 bytes a second on a busy relay, of a kind that 0.3.0 does not know, so a relay cannot go back to 0.3.0 with its disk.

**What it upset.** The further placement shifted the simulator's incident, and one reconnect took 2.3 s against a bound of 2 s. The trace showed an older weakness: a filling relay could have several answers of 512 KiB queued on one slow
link, and a phone's comparison waited behind them all. A relay now measures its answers, and asks a peer for no more at a time than the link carries in half a second.
