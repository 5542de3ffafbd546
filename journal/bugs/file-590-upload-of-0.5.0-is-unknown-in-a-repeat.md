# file-590: a repeat that names an upload of 0.5.0 is refused

An independent tester of the clients gave the lead.

**How it showed.** A bundle with a file was sent under an idempotency key, and the gateway was updated. The repeat got 409 `unknown_upload`, though its bundle had been sent.

**Cause.** An upload's name now describes its file, which is how a restarted gateway tells a repeat. Release 0.5.0 named it by its id alone.

**Fix.** The gateway completes such a name from the files of the bundle that has the key.

**Test.** `an_upload_that_has_lapsed_serves_only_for_a_repeat`, with names that are cut to the id.

**Review.** A real 0.5.0 gateway sent two uploads under a key, and was updated. The repeat got the first bundle, also with new uploads. Other lists of uploads, and another key, got 409.
