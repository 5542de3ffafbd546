# file-30: a slip passed a closed gate

Rank 2, and never released. **Found by** an independent reviewer of [the slips](../files-follow-their-bundle.md).

**How it showed.** A phone read a text. Then its edge was suspended, it left the mission, or the sender was revoked. A backup from before the text still learnt the file's name, size and hash. It got no content.

**Cause.** Relays asked only whether the device was stopped or the edge had ended. A slip repeats a part of a bundle, and did not go through the gate.

**Fix.** The relay that answers puts each slip to the gate, as it would the file's last piece, so a slip now shows its mission's tag. A stopped one goes without its sealed part.
The device notes that, and searches again at each start and every 30 s until none is withheld.

**Not chosen.** Leaving the slip out of the answer. The search would end, and a lifted suspension would have cost the file.

**Test.** `test_slip_passes_a_closed_gate.py`.

**Cost.** While one is withheld, a restored device reads all its waiting slips again each time. It does not list that file as *held*.
After a release the check goes by the time of sending in the index, which can be earlier than the arrival. So the name can pass where the pieces still wait.

What was left is in [the ends of files](../ends-of-files.md).
