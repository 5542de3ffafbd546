# Phones waited for a dead relay when one survivor was cut from the authority and the other restarted

[The stale survivor now pairs on its peer's word](../proofs-in-place-of-waits.md#a-survivor-without-a-lease-pairs-on-its-peers-word).
