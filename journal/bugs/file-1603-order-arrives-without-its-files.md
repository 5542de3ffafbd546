# file-1603: an order arrives after a return, and its files do not

**Open.** **Found by** the simulator's seed 400052592 at `19a01462c`. Rank 3. No end is told anything false, and no accepted file is lost.

**How it shows.** Two custodians stored an order with three files, and its sender missed the answer. The recipient left the mission. The sender heard of that, and sent the order's header to the third custodian, which lacked the order until a merge brought it 2 ms later. That relay refused the files' pieces as blocked, so the sender ended the files as `unknown`. The recipient returned and got the order, and the sender fenced its files for the leaving.

**Cause.** `is_for_stopped_order` goes by one custodian's copy. [file-1200](file-1200-damaged-after-a-refusal-for-a-leaving.md) gave such files a true word, and did not save them.

**Not built.** A relay could refuse the pieces for now, and call them blocked only once a second whole custodian also has no more than the header.

**Test.** `a_file_that_relays_have_refused_for_a_leaving_is_not_called_damaged` holds the words that both ends hear.
