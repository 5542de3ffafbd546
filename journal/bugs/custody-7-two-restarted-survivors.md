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
stale disk, passes. If the third custodian is dead too and the second missed a bundle, a restored sender's old branch can then come behind its new one, marked `late`, as after a reboot. It says nothing of [cancellations](custody-49-witness-vouched-for-cancellations.md). It costs one write to memory for each commit.
The tests are in `two_survivors::`, and the scene `test_a_new_run_is_delivered_by_survivors_that_crashed_with_the_third`.

**A reboot.** No rule can keep both the order and the mail here. Take two histories, each with west dead and north just rebooted. In the first, nothing else has happened. In the second, north and west had accepted a bundle,
north is back on a disk from before it, and its sender was restored from before it too. Every running relay, the authority and both phones are then in the same state in both. A counter at a peer or the authority trails the last commit,
and a third durable write before each accept would let one dead relay stop accepts. The sender's next bundle must go before it expires in the first history, and must wait in the second.

We first chose the order, and so lost mail after every such power cut. Now mail goes once two custodians answer whose disks seem intact, and the third has been silent for 10 s. Neither becomes whole by that, and phones are still told *delayed*.
In the second history the old bundle comes when west returns, and the recipient marks it `late`. That mark did not cover a name's earlier phone, and now does, so it is also on mail from quarantine that follows the next phone's.

The same rule decides who may say that a bundle was not given up ([truth-53](truth-53-custodian-missed-a-giving-up.md)). That first took two whole custodians, so in all these scenes the first bundle on an edge stayed queued.
In the second history, a backup can now send what only north and west knew to be given up.

A disk that the witness has shown to be old does not seem intact, and the note on it now says so for later starts. Beside such a disk, or an empty one, new runs still wait for the third or its write-off: a bundle is then likely to be out of reach.

The tests are the scenes `…_from_a_power_cut_of_all_three`, `…_one_that_reboots_as_the_third_dies` and `…_comes_marked_as_late`, two more in `two_survivors::`, and `an_earlier_phones_mail_is_late_once_the_next_ones_has_come`.

**Cost.** One more placement in each vacancy. A record of 30 bytes a second on a busy relay, of a kind that 0.3.0 does not know, so a relay cannot go back to 0.3.0 with its disk.

**What it upset.** The further placement shifted the simulator's incident, and one reconnect took 2.3 s against a bound of 2 s. The trace showed an older weakness: a filling relay could have several answers of 512 KiB queued on one slow
link, and a phone's comparison waited behind them all. A relay now measures its answers, and asks a peer for no more at a time than the link carries in half a second.
