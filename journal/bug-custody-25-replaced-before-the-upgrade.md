# A phone that was replaced before the upgrade can still be passed by its successor

**Open.** Found by a reviewer of the fix for a broken phone's order.

**How it shows.** Under 0.3.0, Ana sends 0 to 4 and her phone is replaced with `--broken`. The network is upgraded, the new phone sends 5, and the recipient then gets 0, 5, 1, 2, 3, 4.

**Cause, by reading.** A grant names the earlier phone's grant when it is signed, but the upgrade raises no grant's number. So relays keep the copy that they have until it is renewed.

**Why it stays.** A fix would have to renumber such grants at the upgrade. We did not try that: it was found in the last hour, and it concerns only mail from before the upgrade that is still waiting.

**Meanwhile.** Let recipients collect a broken phone's mail before its successor sends, or renew the successor's grants.

**Scene.** `test_also_when_the_phone_was_replaced_before_the_upgrade`.
