# check-5: the floods pass only in their present order

**Open.** With one more kind of frame in the shuffle of `every_frame`, a suspended recipient's flood of `GiveUps` kept 11.5 to 12.6 MB, for a limit of 8 MiB. New kinds are flooded last, so that the old draws stand. That hides the excess, and does not end it.

`GiveUps` alone keeps 5.9 to 7 MB. About 6 MB more shows in arbitrary floods, even of `Ping`, and is not traced. A periodic merge of the test's large mailbox may be the cause.
