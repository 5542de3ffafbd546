# http-1760: an order that could not leave let only one answer to an SOS go at each try

**Found by** a review of [http-1250](http-1250-desk-orders-crawl-on-a-slow-disk.md)'s batches. No release had it.

**How it showed.** The gateway keeps failing on an order, while officers take up three SOS calls. Only one answer left for each try of the order, and a try can take from 10 s to two minutes.

**Cause.** After a failure the desk offers one part at a time. Orders and answers shared the flag for that.

**Fix.** Each of the two queues has its own. An answer still waits for the one try that is under way, since one thread sends both.

**Test.** `an_order_that_cannot_leave_holds_up_no_answer_to_an_sos`.
