# truth-230 and truth-231: a restored backup called a read bundle unsent

**Found by** an independent reviewer of the fixes in the device library.

**How it showed.** A phone queued a bundle after a reboot, was backed up, and delivered it to a recipient's new phone. The restored backup said `in_doubt`, and the command added "it will not reach" and "send it anew". Release 0.5.0 said `unknown`.
The same happened where the old phone had read it before a power cut and its replacement.

**Cause.** The fix of phone-200 says `in_doubt` there. The manual allows that an original has sent such a bundle, but the command's words did not.

**Fix (truth-230).** The command says "may not", and names the exception. `test_the_command_does_not_say_that_a_read_bundle_will_not_arrive` was seen to fail.

**Fix (truth-231).** The backup's store equals that of a phone that has rebooted twice, so only relays can tell them apart. Before a phone carries a bundle over that a backup could date otherwise, its custodians keep a mark of that. A phone looks for that mark before it says `in_doubt`, and says `unknown` if it finds one.
With over 64 copies queued, they share one mark for their edge. `test_a_bundle_that_the_original_delivered_is_not_in_doubt` shows it.

**Cost.** One more round trip for such a bundle. No mark is left by a phone on 0.5.0, by one that has used up its marks, or for a bundle that the old phone has read.

These were weighed on paper only:

| idea | why not |
| --- | --- |
| Say `unknown` again | Reopens phone-200, which takes no restore |
| Ask the new edge's custodians | On a live edge they answer only by blocking the bundle, which would destroy the original's accepted copy |
| Leave a mark for each bundle that is carried over | A device has 4,000 marks, which cancellations need too |
| Leave one mark for each such edge | With no restore, a bundle that goes could make an unsent one `unknown` |

**Review.** The marks of truth-231 stopped a backlog on small budgets: [phone-440](phone-440-small-budgets-never-move-a-backlog.md).
