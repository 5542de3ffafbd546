# truth-522: a drain never ends if its relay dies

**Found by** an independent tester of the operator's tools. Rank 3.

**How it shows.** Others have taken the dead relay's partitions over, and `relay remove` would succeed. But `relay drain` waits out its time, and exits with 3: "still has 0 partitions and 1 bundle; the drain goes on".

**Cause.** The state *drained* goes by the count of bundles in the relay's last report, however old that is.

**Fix.** A silent relay is drained once no partition counts on it, which is when `relay remove` takes it. One that a new leader has yet to hear is not.

**Tests.** The scene marked truth-522, which is heavy.

**Cost.** None.

**Review.** Only read, beside the rule of `relay remove`. Nothing was found.
