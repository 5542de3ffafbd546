# file-16: no file was accepted while the authority was out

**Found by** an independent tester who checked histories against the promises.

**How it showed.** The text was *accepted*, and its photo never left the phone.

**Cause.** A stale relay's word is not final, since a revoked relay looks the same. A bundle had a state for that, and a file had none.

**Fix.** A file starts once its bundle is shown as accepted. It counts the pieces that stale relays have stored, and shows them as accepted. It keeps them until a fresh relay has said so too, and sends them to no second stale one.

**Tests.** `test_file_is_not_accepted_in_an_authority_outage.py`, and `a_file_is_accepted_once_by_stale_relays_and_again_by_a_fresh_one`.

**Cost.** After the outage, a question for each piece.

**Review.** On real programs, 150 MB that had left in an outage arrived whole with its sender offline. So did a second file whose upload was cut short, resumed in the outage and confirmed after it with a relay dead.
