# truth-54: a restored sender heard *withheld* of a bundle that was read

**Found by** the simulator, in seed 53010628, one of two failures in 20,000.

**How it showed.** A bundle was queued for a revoked edge, and the phone was snapshotted. The edge was granted again, and the bundle delivered. The phone was rolled back, and said *withheld*.

**Cause.** A phone gave a bundle up under any checkpoint that was newer than the queueing. The restored phone's first one was still from before the new grant.
Through a relay that is cut off, that gap can be of any length, and `no_grant` had the same fault.

**Fix.** The checkpoint must also be newer than the link, since a backup's original has stopped before that opened. One from after the bundle's expiry does as well.

**Test.** `a_backup_gives_nothing_up_under_a_checkpoint_that_its_original_may_have_outlived`.

**A wrong guess.** The first note said that the recipient was revoked. That came later in the run, and had no part in it.

**Cost.** `no_grant` and *withheld* of a bundle that was queued offline take a second greeting, about a second after the first. A phone whose budget never pays for that hears them at the bundle's expiry.
