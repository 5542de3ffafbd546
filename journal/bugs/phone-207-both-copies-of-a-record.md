# phone-207: the loss of both copies of a record fails the whole device (open)

**Found by** a reader of [phone-59](phone-59-lost-first-page.md)'s journal.

**How it shows.** A block of records and its spare are both lost. If a start reads that block, every call fails with `damaged`, and the phone has to be replaced. It takes two lost pages.

**Not fixed, and no code was tried.** A block has about fifty records of neighbouring tables, and a missing record says something too.

| option | why not |
| --- | --- |
| Take the block for empty | An edge would forget its revocation or its tip, a bundle its cancellation, and the inbox what it has delivered |
| Keep the keys and the inbox, and start over as a restored phone | It would erase queued mail that can still be read, by itself and for good. No such phone goes on if the block had its keys, which in a small store is one of a few |
| A rule for each table | It is the right cure, and needs one for each of some eighty tables and the links between them |

**Test.** `a_block_that_is_lost_with_its_spare_costs_only_what_is_in_it` is expected to fail.

## An envelope that is not authentic

This was listed as blocking its edge until it expires, after [an older journal](../run-keys.md#found-on-the-way). That was out of date: the next authentic envelope turns it into a notice, as `what_is_sealed_to_another_key_or_not_authentic_holds_up_no_later_order` shows.
By the code, both must come on one link, so a byte budget that ends between them never gets past. To have relays leave out what is not authentic would let one seized relay keep mail back at all others.
