# file-711: a change of lead stops the file of an accepted order

**Found by** an independent tester of clients' histories.

**How it showed.** An order to a mission with `--members all` is accepted, and its sender gets `--no-lead` before the order's file is up. The text comes. Both ends hear `not_member` of the file, though nobody has left. In a mission with named members the file comes, and so does one that was accepted whole.

**Cause.** From reading: [permit-207](permit-207-change-of-lead-destroys-orders.md) keeps a former lead's accepted orders alive, but its grant admits nothing more for the mission. A file's pieces are admitted as new orders are.

**Fix.** The lane for files also admits pieces for the missions under `not_led`. That lets nobody command, since only a bundle can name a file, and the order itself is admitted as before.

**A slip on the way.** We first had `shows_members` count those missions on both lanes. A former lead's new order that a relay stores only to end it as a notice would then have been released.

**Cost.** None.

**Test.** `test_change_of_lead_stops_an_accepted_orders_file.py`, which failed before.

**Review.** On real programs, a former lead with a stale directory sent a new order with a file. Both ended as `not_member`, and the member got only the notice. A backup from the middle of an accepted order's upload, restored twice after a demotion or a leaving, left the file to come whole. No modified client was tried.
