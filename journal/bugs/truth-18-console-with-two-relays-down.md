# Three small falsehoods of the console

**Found by** an independent tester of the console.

| how it showed | cause | fix |
| --- | --- | --- |
| With two relays down, it said that phones are not told *caught up*. They were | The verdict, which `status` shares, knew only pairs of custodians, and not the lone survivor | A survivor that has merged counts |
| It said that a pending revocation waits silent relays out. With most of them down it never commits | The note was fixed text | It says that most relays must save it |
| Logging out left the same browser's earlier login valid | A second link made the browser forget its first session, which nobody could then end | A login ends the session that it replaces |

**Tests.** `with_two_relays_down_phones_are_caught_up_and_no_revocation_waits_them_out` and `a_second_login_ends_the_browsers_first`, in a browser.

**Cost.** None.
