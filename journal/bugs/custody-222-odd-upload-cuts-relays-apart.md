# custody-222: one phone's malformed upload ended links between relays

**Found by** an independent tester of the core, with random frames.

**How it showed.** Uploads with a bundle id of 15 bytes, some hundred a second, kept every other phone at those relays from sending to mailboxes elsewhere. Suspending the phone did not help.

**Cause.** A forwarder reads only an upload's grants. The custodian read the id, and its error ended the link that the frame had come on, which was the peer's.

**Fix.** An error in a forwarded frame is its sender's, and drops only that frame. Checking the id at the forwarder would have mended this field alone.

**Tests.** `a_malformed_upload_ends_no_link_between_relays`, seen to fail without the fix, and the tester's scene.

**Cost.** Such a phone hears nothing of its malformed frame, where a custodian of its own hangs up.

**Review.** Since custody-212's fix the forwarder reads the id itself and hangs up, so the test's frame no longer reached a custodian. The test now also forwards it as a relay of 0.5.0 does.
