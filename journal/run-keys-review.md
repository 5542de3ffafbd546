# Review of run keys

A model that wrote none of it read the argument in `docs/protocol.md`, and the code against that and RFC 9180 (from memory of the RFC, and by the
tests that compare with two other implementations). It is a reading, not a proof.

Read: `crates/seal` but for names; `envelope`, `abridge`, `place`, `entropy` and `verify` in `crates/wire`; the device's `inbox/{open,collect,order,acknowledge,download}`
and where its outbox seals and shrinks; the relay's outlet.

## Found

**A duplicate was acknowledged before it was authenticated.** The page had the right order, and the code did not, since 0.1.0. A receipt repeats its
header's `first`, `parent` and expiry. So a relay could take a position that the device had, name any other run as its parent, and get a signed receipt that
speaks for that branch. Or it could get one that had expired already. Fixed, at the cost of a tag for each duplicate:
`a_relay_gets_no_receipt_for_a_duplicate_that_it_has_altered`. The tests of changed bits had all stopped at the `Opener`, which this path never reached.

Three limits were missing from the page, and are there now: anyone can shrink an envelope and call it cancelled; a stretch has no limit in time; and a
payload key stays while any recipient's copy is queued.

## Held

| claim | what it rests on |
| --- | --- |
| The KEM is RFC 9180's | The suite id, `enc ‖ pkR` as context, and the refusal of a zero secret. A test seals with the `hpke` crate's own KEM and opens with ours |
| No forging or moving | The scope is in both the signature and `info`, and the tag covers the whole header. A header has one encoding, so encoding it again loses nothing |
| A fellow recipient | Can work out another's pad, which gives nothing of that secret or tag |
| No repeated pad | A used step gets a new opening, after a rollback or a re-dating too. A resubmission sends the stored bytes. In a copied machine the pad depends on the body's hash |
| Shrinking | Leaves 128 bits of a hash of the masked key. A second preimage would only make the bundle unopenable |
| A stolen sender | Holds only the next secret. Payload keys come from the system, not from the stream whose state is in memory |
| Caches | A hit compares network, scope, both keys and the opening. There is one entry a grant, made only after a good signature |
| Abridging | What is restored is verified like any envelope |
| Version 1 | Its signature is of another kind and covers the version. No sender makes one now |
| Relays | Never checked an envelope's signature, so they trust nothing new |

## Left as it is

- The caches drop nothing: about 300 bytes for each edge used since the process began. The device's directory keeps every edge too.
- `info` has 114 bytes. The RFC recommends that libraries allow 64, so a strict one could not be used for a client. Version 1's was longer.
- Gaps are noted from headers that are not yet authenticated. That can delay a device, which a relay can do anyway.

Not checked: what copies of secrets the compiler or SQLite leave in memory; timing; the Python client beyond `unwrap`; the relay's storage and repair.

## A lost operator key and missions

`revoke --issued-by` left the key's memberships and rules. A test confirmed that a later member got an edge to the thief's phone. A membership that opened no
edge was not selected at all, though `send --mission` reaches its phone over any honest grant. Both are now taken back in the revocation's own entry, and the
edges that rested on them end under its number. With no edge to end, the revocation is empty.

- The rule before the thief's is not kept, so it becomes `talk none`. Keeping one earlier rule would not do: the thief can set it twice.
- A name that has its phone and all its missions from the key keeps them, as in 0.1.0, or its next phone would be in none. We first asked whether the phone
  was the name's first. The model disagreed on 2 of 2,800 seeds: after a restore, the first phone on record can be a later one.
- `suspend --issued-by` leaves memberships and rules alone, and nothing puts back a device that the thief took out.

`recipient_replaced` still includes bundles that were read but whose receipts the sender had not fetched. That errs towards sending twice.
