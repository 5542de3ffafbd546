# phone-401: a second listener missed outcomes, files' ends and a revocation

**Found by** an independent reviewer of phone-310's fix. Rank 2.

**How it showed.** A listener failed on a batch. The next one got its bundle again, but not the outcome, the file's end or the phone's own revocation.

**Cause.** Only the inbox was rewound.

**Fix.** Outcomes and files' ends are rewound too, and a revocation is told again.

**Test.** `test_outcomes_files_and_a_revocation_come_again_too`.

**Cost.** Those that were handled and not confirmed come twice, as after a start. `CaughtUp` is not repeated.
