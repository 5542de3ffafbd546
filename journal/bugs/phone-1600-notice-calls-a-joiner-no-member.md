# phone-1600: a notice called a joiner no member

**Found by** the simulator's seed 351003868 at `0e53486da`. Rank 3.

**How it showed.** While the authority was out, later mail for A left ahead of an order. A then joined the mission, so her copy had lost its turn, and was given up. The sender was restored from a backup that had met no outage, and sent her the order. She got a `not_member` notice in its place, though nobody had left.

**Cause.** [phone-666](phone-666-backup-sends-a-passed-order.md) has custodians keep a mark before anything passes a copy, and a backup that finds the mark sends nothing. But a joiner's copy is made after it has been passed, so it had no mark. Only the custodians' block stopped the backup's copy, and a block gives the notice of a leaving.

**Fix.** Any copy of an order that has been passed offers its mark before it asks for the block. The backup's copy ends as `unknown` and takes no position, so the joiner hears nothing, as with no backup.

| option | why not |
| --- | --- |
| The mark after the block | A phone that is lost between the two leaves the same notice |
| The mark alone | Only a block lets the sender say `in_doubt`, which promises that she never gets it |
| Another reason in the notice | It would tell her of an order that was never hers |

**Test.** `no_backup_sends_a_joiner_the_order_that_its_original_has_asked_to_block`.

**Cost.** Such a copy ends one round trip later. A phone that has used up its marks asks for the block all the same, so its backup can still cause the notice.
