# restore-240: a repeated replacement is told that nothing is closed

**Found by** an independent reviewer of the fixes of restore-200 to -208. Rank 3.

**How it showed.** Two replacements were held up. The repeat of the first was logged, ran into its timeout, and said that the leader was silent and "NOTHING is closed". Once the second was repeated, deliveries opened, and another repeat of the first gave its invite.

**Cause.** The answer waits until relays have the new phone, and they are fed nothing while any mark is left. With timeouts of 8 and 30 s the command gave up with those words. With 25 s it did not.

**Fix.** A leader that has given no lease yet tells the caller as soon as such a request is logged. A command that then runs out of time says that deliveries stay closed until it is logged.

**Tests.** The scene marked restore-240.

**Review.** A second reader only read the change, and found nothing.
