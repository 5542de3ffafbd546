# file-391: a restore between a bundle's fence and its file's left the file *accepted*

It is what was left of [file-18](file-18-forgotten-cancellation.md), whose author found it by reading.

**Cause.** The two fences took two requests. The bundle's stopped the pieces, but only the file's is told to a sender that has forgotten both.

**Fix.** That of [file-41](file-41-cancelled-file-waits-for-a-relay.md): one request makes both.

**Test.** `a_file_is_fenced_with_its_bundle_so_a_sender_that_forgets_the_request_hears_of_it`.

**Review.** Only read.
