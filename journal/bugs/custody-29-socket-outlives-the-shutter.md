# custody-29: a phone's socket could outlive the shutter

**Found by** a tester who read the code. We saw the order of descriptors on a real relay, and no late byte.

**Cause.** The shutter's table goes with its socket, and a dying process's files are closed from the highest number down. The metrics port was served before the shutter was made.
So a scrape at that moment could hold a lower number, which a phone got later.

**Fix.** The shutter is made before any port is served.

**Test.** `test_a_relay_opens_its_shutter_before_any_socket_that_callers_reach`.

**Cost.** None.
