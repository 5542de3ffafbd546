# The test of an empty reconnect did not wait for an empty mailbox

`an_empty_reconnect_takes_700_bytes_at_most` failed now and then on a loaded machine, with about 1,250 bytes: in 4 of 160 runs of the code from before the latest fixes, and 8 of 140 after them.

The excess was the size of one bundle and its receipt. The test dialled as soon as `recv` had ended, so by our reading a relay had yet to take that receipt in, and rightly sent the bundle again.

It now first waits until every custodian has the receipt, with no further call by the phone, which also shows that the receipt had left. The limit is as it was. 160 of 160 runs pass under the same load.
