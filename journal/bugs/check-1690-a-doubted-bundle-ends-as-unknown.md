# check-1690: a restored sender gave up valid bundles as *unknown*, where the checker allows only `in_doubt` (open)

**Found by** the second checker's `progress`, in the run `storms-1-1` of this command at `f541e9caa`, whose seed was 301552971. The fleet's checker passed that run, and both found that P1 to P7 held.

```sh
conformance/repeat --jobs 2 --only storms --storms detours heir_hands_back heir_outlives_both_survivors long_troubles slow_relays_and_backlogs
```

**How it shows.** The run had one relay in each zone. Times count from the sending.

| seconds | event |
| --- | --- |
| -19.5 | The west relay is killed, and stays down until 13.5 |
| -18.6 | The sender is backed up, and its clock is set a day ahead |
| -17.9 to -9.4 | Its edge to one recipient is revoked |
| -7.2 | That edge is granted again |
| -6.8 | The north relay loses its disk, and stays down until 12.2 |
| -3.2 | The sender is restored from the backup |
| 0 | It starts, and queues 15 bundles for that recipient before it connects. Two of them are valid for an hour |
| 13.6 | It gives up all 15 copies as `unknown`. The two bundles reach their other recipients, and later mail reaches this one |

No relay had accepted those copies, so no accepted mail was lost, and the sender was not told anything false.

**Cause.** The sender could not prove that the bundles were newer than the revocation, so it was right not to send them. The [promises](../../docs/promises.md) say that such a bundle ends as `in_doubt`, and `progress` excuses only that word.
But they also say that a sender hears `unknown` if another copy of the device may have delivered the bundle. Two branches of `last_word` in `outbox/fate/vouching.rs` could give that here: `may_have_been_carried`, or custodians that cannot vouch, since one had lost its disk. Which one it was is not traced, and the history was not kept.

**What would end it.** Play those steps in a scene, with and without the lost disk. If only the lost disk gives `unknown`, the checker should allow it in just that case. Otherwise the library should say `in_doubt` of a bundle that it queued after its restore, since an application can send that again without risking a repeat.
