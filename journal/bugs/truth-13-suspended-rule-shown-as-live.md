# The console showed a suspended rule as live

**Found by** an independent tester of the console.

**How it showed.** After `suspend --issued-by`, the mission's page still said who may talk, and a device's page listed the suspended membership like any other. Resume said that mail would flow, and none did.

**Cause.** The pages read neither mark. The authority also left the rule's out of its answer about one mission, which only the test in the browser showed. Resuming a mission resumes its devices, and its preview looked only at those.

**Fix.** The pages show the marks. A resumption's preview names each device whose rule or membership stays suspended, and the command that lifts that. The command's own preview has the same lines.

**Test.** `what_is_suspended_with_a_key_is_shown_so_and_a_resumption_does_not_promise_its_mail`, in a browser.

**Cost.** None.
