# A second reading of sorted runs

We asked whether a crash, a torn write, damage, a full disk or an earlier store can lose a bundle unnoticed, bring back a freed one, or leave revoked envelopes on the disk.
The order of copying, naming and freeing held. Four faults lay where older code assumed that all files are the journal's. Each has a test in `crates/store/tests/store/sorting.rs` that failed first.

| fault | cause | fix | not chosen |
| --- | --- | --- | --- |
| The scrub never came to the runs of a busy store | It went up by number, and runs are numbered above the journal, which grew faster than the scrub went | It goes down. A round then ends, however the journal grows | Ending a round's journal where it stood at the round's start, which needs more state |
| A sound store was taken for an old disk | Sorting frees records without appending. It could so retire the segment of the witness's mark, with no later one to show for it | The last durable record stays. The cleaner moves it, which advances the mark | Keeping the mark's segment, which could hold up an erasure |
| The remains of a run's last record escaped erasure | Only the opening that found the damage condemned the file. It also wrote a new index, which hid the damage from the next | A condemned run gets no new index | Wiping every run's end at each start, at a sync for each padded file |
| Zeros passed for padding in a run with no index | Any length of zeros did | No more than padding can take, a 32nd of the file | A closing frame, which is exact but changes the format |

Zeros that began just at a record in the last 32nd of such a file still went unseen. So the number in a run's file name is now where its records end, and not the file's length.
That is exact, and unlike a closing frame it lies where no damage to the contents reaches it.
