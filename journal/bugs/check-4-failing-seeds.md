# check-4: seeds that fail

**Open.** An independent tester traced three seeds of 0.5.0 to the simulator's own checks: two count a phone as delayed that is collecting or still slowed, and one drops a report's word that it may lack branches. Those seeds now take other courses and pass. The checks are not mended.

Three more failed while the fixes of 0.6.0 were made. Each replays only on its own build.

| seed | what it shows |
| --- | --- |
| 8800000417 | After a second restore, deliveries stay closed to the end. By its trace and the code, the restore brings back the mark of a leaving that was long done. The simulated operator gives a mark up only once no revocation is open, and two stay pending for that very mark. So we take it for the operator's fault, which is not confirmed |
| 7730134 | A sender that is rolled back with its memory keeps a file *accepted* of which its recipient knows nothing. Not traced |
| 6316182 | A phone with a gap and a budget of 3 KB never ends a `sync`. Probably phone-208, and not traced |

Of 5,000 fresh seeds at `81c027ef`, five fail, where 0.5.0 failed about one in 15,000. 9100000959 passes a tiny budget's allowance by 173 bytes, as phone-208 does. 9100002275, 9100002417, 9100003914 and 9100004697 end with a leaving open, like 8800000417. They came with the marks that leavings now set.
