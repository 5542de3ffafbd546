# phone-30: a second invite in one folder gave two devices the same keys

**Found by** a reading of the code, and then shown on the real programs.

**How it showed.** `join` timed out with ana's invite, and the folder was copied. The copy joined as ana, and the folder as ben, both with the same keys. So whoever had ana's phone had ben's keys, also after ana's revocation.

**Cause.** A folder keeps its keys from one attempt to the next, in case the authority has taken them and its reply was lost. It did so for any invite of the network.

**Fix.** Only for an invite to the same device.

**Test.** `approaches::an_invite_for_another_device_gets_other_keys_and_the_same_invite_the_same`.

**Cost.** A folder that lost the reply to one invite, and then tried another, cannot go back to the first. That device has to be replaced.
