# Shares beside one large holder

It ends [custody-500](bugs/custody-500-one-offline-phone-stops-mail-to-others.md), [-501](bugs/custody-501-one-sender-stops-all-files.md) and [-502](bugs/custody-502-short-queues-pass-the-share.md).

**The problem.** Small bundles may fill a relay's whole pool, large ones three quarters, and files 9/16. Each limit counted all that was held, and each share was sound only for its own kind. So one sender's mix of kinds could pass the limit of the narrowest, and nobody got any of that.
Two earlier patches, for files against bundles, had made such mixes possible.

**Between senders.** The limits are now parts of what the largest other sender leaves. Whatever one sender does, the rest see an empty disk of at least a ninth of the pool. A sender's own files are set apart in the same way for its bundles.

**Between one sender's edges.** Files and bundles of one edge together stop at a third of the pool, where its small bundles alone always did. That is under 3/8, from where the sender could place no large body or piece elsewhere.
An edge's bundles are exempt while they are under 64 KiB, or [a quarter of its files](bugs/custody-620-files-leave-no-room-for-orders.md), so that files which a phone does not fetch leave room for its orders.

| dropped on paper | why |
| --- | --- |
| Cap each sender at half of the pool | A hub with a little mail for each of many phones would lose almost half of today's room |
| Judge each lane without the other | Texts first and then files still stopped long bundles to others |
| Discount every claim on a short queue | A file for a gateway or an absent phone would stop after one piece |
| Set only the largest sender's bundles apart | Its files and short queues together still left others no room |

**Tests.** Three scenes, which failed before. The unit tests in `allowance.rs` play all 27 orders of three floods, on 1, 7 and 20,000 edges. They use the new fields, so they were not run on the old rules.

**Cost.** Beside a full share of files, an edge's bundles get a twelfth of the pool, where they got a quarter. Many senders' large bodies leave small ones a quarter of what the largest leaves, and not of the pool. A custodian on 0.5.0 still objects by the old rules.
