# A phone never found relays that were rebuilt at their old addresses

**Found by** an independent tester of custody.

**How it showed.** While a phone was away, each of three relays was written off and added anew, with a new key at the same address. The phone then heard `unreachable` for good, though every address answered.

**Cause.** The phone dialled a custodian's address only with the key that it remembered. It dropped every other way to that address as a duplicate, the authority's directions and its invite's addresses too.

**Fix.** After a custodian's address has connected and then refused a TLS handshake, the next dial there uses the key that a hint gives it. Without one it asks the way under a throwaway key, so this
also works while the authority is down. If that fails, the remembered key has its turn again.

**Test.** `approaches::a_phone_finds_relays_that_were_rebuilt_at_their_old_addresses` in the device, with the authority up and down.

**Dropped on paper.** Only letting the hint through. Penalties go by address, and the custodian comes first, so the hint would never have had its turn. Trying both keys after any failure would have doubled the dials of a phone out of coverage.

**Cost.** One more handshake where a relay has broken off two in a row. The fix is in the phone, so a phone on 0.3.0 still needs one relay at a new address.
