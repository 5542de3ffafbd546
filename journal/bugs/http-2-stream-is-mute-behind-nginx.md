# http-2: the event stream was mute behind nginx

**Found by** an independent tester of the field's use.

**How it showed.** An urgent report waited in the proxy until more mail had filled its buffer.

**Cause.** nginx buffers answers unless they forbid it.

**Fix.** The stream has `X-Accel-Buffering: no`.

**Test.** `test_event_stream_is_mute_behind_nginx.py`.

**Cost.** None.

**Review.** Only read. No find.
