# file-720: a file that a device awaited under 0.5.0 had no slip

**Found by** an independent tester of the upgrade. Rank 2.

**How it showed.** A server on 0.5.0 confirmed a report, and had not fetched its file. Everything was upgraded, and the server connected again. Its standby then took over, and never heard of the file. The sender saw *accepted*.

Two more ends rest on slips. Each was seen once, beside a recipient that read the bundle after its update and was told:

| after the update, the sender of a half-sent file | at the recipient, the file |
| --- | --- |
| Is restored | Stays `coming`, so each `recv --save` waits and exits with 3 |
| Is replaced with `--broken` | Stays `held` |

**Cause.** A slip is owed only as its bundle comes, in `ReceivedFiles::add`. The update owes none for the files that the store already waits for. A gateway with failover is not hit by the takeover, since 0.5.0 kept its receipts back.

**Fix.** The update owes a slip for each file that is not signed for. The stored file lacks its bundle's position, so the slip names run 0, and another copy takes it whatever it has read. If the bundle then comes too, it lists the file that is known already. No receipt waits for such a slip.

The two other ends were not played again.

**Test.** `test_file_read_of_before_the_update_is_lost_in_a_takeover.py`.

**Review.** On real programs, a primary read three reports under 0.5.0, confirmed two, and was updated. Its standby got each file once, also if the primary had begun to fetch, or had connected only while two zones were down. It did not get the file of a sender that had been revoked.
