# http-1: the gateway reset a slow but steady reader

**Found by** an independent tester of what Postern assumes of libraries and platforms.

**How it showed.** A consumer that read five events a second lost its stream after 30 s. A download was cut likewise.

**Cause.** `TCP_USER_TIMEOUT` also runs while the peer's window is shut, and a receiver opens its window only in steps of 64 KB or more.

**Fix.** The option is gone. The kernel still ends a connection whose peer stops answering, and the heartbeat makes it try.

**Test.** `test_event_stream_is_reset_under_a_steady_reader.py`.

**Considered and dropped.** A longer limit. At one event in 10 s, a step takes about half an hour, so every limit is wrong for some reader.

**Cost.** A caller with a token who stays connected and never reads keeps one page in memory. A dead one is noticed after the kernel's retries, about 15 minutes by default.

**Review.** Only read. No find.
