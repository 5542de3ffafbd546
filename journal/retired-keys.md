# Retired keys

## The problem

Release 0.1.0 tested `oldest_signer` in three places: a device's bulletin, a device's lease, and a card in a `Hello`. The relay's
own lease and the whole hearing did not. A replaced node gave leases, and a stranger with an old backup became a relay and
resumed a suspended phone. Both were repeated as tests on real processes before the fix.

Refusing in `KeyRing::open` is one line. The work is in what it breaks: relays are the only copy of the directory after a
wipe, and all that they held was signed by the key that is now refused.

## Keeping what was valid

None of the rejected options was built.

| option | verdict |
| --- | --- |
| Give every card and grant a new number | Every phone would download its directory again, for papers that it has already verified |
| Pin hashes of all live papers in the bulletin | 8 MB for 500,000 grants, sent to phones |
| Believe an old paper if two custodians have it | Two seized relays and an old backup could forge |
| **Same number, new signature** | Chosen. The log holds no signatures of cards or grants, and relays already fetch everything after each start. They now do so when the signer changes too, and keep the later signature |

The last needs no state at the authority, and heals a 0.1.0 network that had retired a key, because an upgrade restarts the relays.

Revocations are pinned, not replaced: each names the hash of the one before, and a checkpoint names the last. The hearing walks back
from whatever a key in force has signed. This also holds for a 0.1.0 relay that has fetched nothing.

Retiring at once would leave some seconds in which a lost authority loses the directory. So the key is rotated first and retired
when the relays report that they have saved everything. The old key lives that much longer, and the command has not returned yet.

## What the first design missed

- **A restored authority does not know that its own key is retired**, and a stranger will not tell it. Putting the retirement
  into the root-signed card does not help, since the stranger withholds the card. Each node now notes it outside its log, a
  relay's placement waits 2 s for the known witnesses, and a retirement that turns up restarts the hearing.
- **A leaked key could keep its retirement out** with a bulletin of the highest number, or retire its successors. Bulletins now rank
  by `oldest_signer` first, and none may retire its own signer.
- **A relay that missed the retirement would be no witness**, as its checkpoint no longer opens. With one other relay of three dead,
  no leader could sign. It counts as a witness, and its checkpoint's numbers are ignored.
- **A relay whose list ends in a revocation that the authority may not take would never get a lease again**, since it gives
  up no revocation. If no key in force vouches for that end, it drops the list and starts as with a new disk.
- **A relay with an empty disk knows only its invite's nodes**, and its peers would fill it with bundles to release under an
  impostor's lease. Peers now tell of a retirement ahead of their first `Pong`.

## What a retirement cannot reach

**A relay that hears of it from nobody.** In one run the key is in force, and the authority, having replaced its nodes and this relay's
peers, gives leases. In another a thief with the key sends the same bytes. The relay must release in the first, so it does in the second,
also to a revoked phone. Demanding a peer's or a second node's word does not help, since the same key says who those are. Only a
threshold signature would, or signer cards that expire and need the offline root key again and again. Neither was built.
What can be done is to add messengers: each `Hello` now carries the retiring bulletin. A thief who comes before any informed phone still collects.

**An authority that has forgotten it.** A true relay that joined after the backup and a thief say the same things. Meanwhile the thief
gains nothing: informed relays refuse that key, and he could lease the others himself. The harm came at the next rotation, which signed
the forged resumption anew. Now a log that adopted anything after the retirement, unawares, takes no new key. A second restore, with
`retired.toml` in place, is safe. The price is that an honest relay that missed the retirement can cost a second restore too.

**Planted papers** were first left on phones, to spare a download. But a forged card with a high number swapped a recipient's sealing key
for good. A phone records no signers, so it now doubts all its papers and fetches them again, once for each retirement.

## Operators

A revoked key was still *known*, so its frames were queued and each refusal was proven with a log entry of its own. One function,
`Session::vet`, now runs for each frame and each poll. The refusal waits for the next checkpoint, which proves as much for free.

## A majority was not enough

A retirement waited for most relays to save their directory under the new key. But a partition's devices and grants are only on its three
custodians, and all three can be in the minority. Had the authority then been lost, nothing of that partition could have been taken back. So each
partition now needs one custodian too. Two would survive one more loss, but would let a dead zone and one seized relay put a retirement off.
