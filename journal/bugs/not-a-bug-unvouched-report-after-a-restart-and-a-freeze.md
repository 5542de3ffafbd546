# A leaving's report after one relay restarted and another froze

A tester saw such a report stay unvouched. We killed and started one of three relays, froze another, and ran `mission leave`.
The report said *unknown*, with no word from both. Fifteen seconds after the thaw it said *never handed*, and lacked nobody's word. That was one run.
While only one custodian is both running and caught up, *unknown* is the right answer.
