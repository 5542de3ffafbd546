# app-14: a hardened Firefox sent a photo as noise

**Found by** an independent tester of the interfaces' contracts.

**How it showed.** With `privacy.resistFingerprinting`, the recipient got a pattern, and the sender no error.

**Cause.** That browser gives made-up pixels for whatever is read from a canvas.

**Fix.** The app fills the canvas with white and reads it back before it draws. If that is not white, it refuses, and says that she can send the photo as it is. It does not do so for her, since the location would go too.

**Test.** `test_photo_is_sent_as_noise_by_a_hardened_firefox.py`.

**Cost.** Such a browser cannot send a photo without its location.

**Review.** Only read, with no find.

**Second review.** A hardened Firefox refused to redraw a large JPEG. Sent as it was, it arrived byte for byte.
