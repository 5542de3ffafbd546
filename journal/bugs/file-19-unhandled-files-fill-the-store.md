# file-19: files filled an old application's store, and joiners passed their limit

**Found by** an independent reader of the manuals and the code.

**How it showed.** An application that was written for 0.4.0 fetched every file and removed none. Apart from that, an order with files got a copy of them for each joiner, past the limit of 1,000.

**Fix.** Until an application has asked about files, or has removed one, its files may take up to half of the free disk. A fixed bound of 32 MiB came first, and broke programs that follow 0.5.0. The others wait at the relays as `no_room`. Joiners past the limit get the order, and its files end as `over_limit` at both ends.

**Left, as file-393.** It keeps that much. No library can keep none and serve both releases' programs: one that follows 0.5.0 may sync, confirm, close, and save its files later with no link. Up to the close, its calls are those of one that follows 0.4.0.

**Tests.** `test_unhandled_files_fill_an_old_applications_store.py`, whose first scene is file-393's, and `joiners_beyond_the_limit_get_an_order_without_its_files`.

**Review.** The new scene fails on the unfixed programs. Programs that follow 0.5.0 showed [file-410](file-410-kept-files-stop-the-next.md) and [file-413](file-413-first-sync-stops-at-32-mib.md). The limit on joiners was only read.

**The second scene was too weak.** Its 85 MiB of files fitted the disk of 150, so it showed the bound, and not that the store stays of use. They now exceed the disk, and a bundle of 16 MiB must come behind them.

**Review.** That rewrite passed on 0.5.0: [check-650](check-650-a-scene-that-passed-unfixed.md).
