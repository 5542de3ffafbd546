# custody-49: a relay that was back from a second host delivered a cancelled bundle

**Found by** trying a limit that custody-7's journal had only described.

**How it showed.** A relay was stopped, ran on a second host with a copy of its disk, and took part in a cancellation there. Within a minute it was back on the first host's disk.
One other custodian had lost its disk, and the third was down. The recipient got the cancelled bundle.

**Cause.** The first host's witness found the disk as it had left it. That counted as proof that the relay had every cancellation, even beside an empty disk.

**Fix.** Beside an empty disk, only a relay that is whole now gives mail. The witness still shortens the wait for order, where the worst is a bundle marked `late`.

**Tests.** The scene `test_a_relay_that_is_back_from_a_second_host_brings_no_cancelled_bundle`, and `two_survivors::beside_an_empty_disk_a_begun_run…`, which replaces a test that asked for delivery in this state.

**Cost.** With one custodian dead, one empty and the third restarted, a run that the phone has begun waits for the dead one or its write-off. It already did after a reboot.
