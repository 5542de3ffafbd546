# check-822: a drill gives a restarted relay no time to copy large files

**Found by** the simulator, seed 6100008919 of commit 7d748a7e: "a restarted survivor is not whole after 15000 ms". The check was wrong, and no product code has changed.

**How it showed.** A relay came back on an old disk, and lacked four pieces of 1 MiB. Its one source was 57 ms away, and the path took about two chunks in 160 ms. The merge brought each piece once and never stopped. Every phone was served within the drill's 2 s.

**Cause.** The 15 s were the same whatever there was to copy. No promise says how soon a copy is whole.

**Fix.** The drill adds 5 s for each whole MiB that the fullest relay holds. Below 1 MiB the bound is as it was, and so is the 2 s bound on service.

**Test.** The seed, on its commit with this change. It takes the same course, the relay is whole after 16.1 s, and the run passes.

**Left.** Chunks left in pairs one trip apart, which suggests small socket buffers. That wait counts as a queue, so the link's window stayed small after one cut. It only costs speed, and was not looked into.

**Review.** A second reader has read the change. It accepts more: 5 s for each whole MiB, on the wait for a whole copy alone. No promise bounds that wait, and the bound on serving phones is as it was. In a seed with large files it would hide a stall of as long, but not a copy that never ends.
