# file-515: a restored phone on a slow link never finds its files

An independent tester of the clients found it.

**How it showed.** A phone was restored after it had read an order with 100 uncollected photos. At 16 KB/s, 46 calls of `sync` in a row each said *done* after about a second, and listed no file. At 4 KB/s, 60 photos were enough, also with failover on. With 20 photos, or with a budget of 20 KB, they came. Through a proxy that delayed each read by 1.2 s, calls on a budget did not find even one file; that was not traced.

**Cause.** `SlipClerk::search` asks for up to 256 slips in one frame. A call stays for `PATIENCE` and a handshake's time, even while that frame is arriving, and the next call asks for the same one.

**Fix.** When its patience is over, the device sends a ping, which comes back behind whatever is on its way. It gives up only once that is answered. If the ping was slow, the request may only just have arrived, so it waits once more. Slips that it leaves are repeated by the same rule.

**Test.** `test_a_restored_phone_finds_its_files_on_a_slow_link`.

**Review.** The change was read and its scene run. Nothing else was tried.
