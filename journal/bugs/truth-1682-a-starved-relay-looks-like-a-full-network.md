# truth-1682: a relay that is short of CPU looks like a full network (open)

**Found by** the [independent check of 0.7.0](../independent-check-0.7.md), on loopback, while its nodes got a fraction of the cores that they needed.

**How it shows.** `status` said `link_thin` for minutes, with rates of 0.2 to 3 Mbit/s, and advised more bandwidth. Once it named no overloaded relay beside that.

**Cause,** by reading. Large bundles and repair are paced by the delay of the far relay's answers (`crates/relay/src/links/window.rs`). A relay that waits for a core answers late, as one behind a full queue does, so the window is cut to a chunk.

**What is done.** The message now names both causes. The pace itself is unchanged, so repair is slow on such a host.
