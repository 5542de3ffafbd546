# file-1200: a file is called damaged after relays refused it for a leaving

**Open.** Found by seed 7410200, shortly after `c7000602`.

Relays stored an order, and its sender missed the answer. It then heard of a leaving, so it gave the order up as *unknown*, and relays refused the files' pieces as `NOT_MEMBER`. The sender ended the files as *unknown* and erased them (`take_blocks` in `outbox/files/upload.rs`). Later the order was delivered. Its recipient waited for the files, so the sender fenced them as orphans, whose only word is *damaged*.

Nothing accepted is lost, and both ends hear that the files will not come. The cause is wrong. A fence has no fault for this case, and phones on 0.6.0 would not know a new one.
