# phone-206: a nearly full phone that was updated opened in neither release

**Found by** a reader of the journal, and shown by a tester.

**How it showed.** A phone on 0.4.0 had orders for many members, and 500 KB free. The new release said `disk_full` at every start, and 0.4.0 no longer took the store.
The first scene, with 200 members, showed it only sometimes. With 1,000 it failed in both of two runs, at 500 KB and at none. A store of 0.5.0 needs no conversion, and opened with none free.

**Cause.** Four things needed room before any was freed. The blocks list every old row. The smallest step was a whole bundle. The last step deleted all retired tables at once. And the reserve went only below 256 KiB.
The version was raised before any of them was tried.

**Fix.** A step can be one copy, or one retired record. Before each, a disk with under 512 KiB gives up the reserve, and then the guards and spares of as many old rows as it must. Those are mostly rows that the conversion is about to delete.
A store that lacks room even so is refused before its version is raised: under 256 KiB with the reserve, or with under 200 bytes for each row that has no spare, as before 0.4.0.

**Wrong guess.** The docs said that the records grow. In all they shrink: 10,000 waiting copies took 4.9 MB before, and 2.9 MB after. Only the way there needs room.

| not taken | why |
| --- | --- |
| Only refuse before the version is raised | A phone's owner can seldom go back to the old release |
| Open with the outbox unconverted | Every revocation and receipt reaches into the outbox |
| Pack the rows in place of listing them | Keys are in another order than the rows, so no page is free until most of the table is packed |

**Tests.** `test_full_phone_opens_in_neither_release.py`, and `a_conversion_with_little_room_and_a_kill_in_each_step_ends_with_the_same_records`, in which deleted records now count as writes too.

**Cost.** On such a disk, a row that stays has no guard or spare until a start finds about 10 MB free, like a row from before 0.4.0.

**Review.** Only read, and its scene played again.
