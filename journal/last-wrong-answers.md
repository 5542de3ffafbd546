# A damaged file, a late repeat, and errors that name their cause

These were known from reading. Each of the first four got a test that failed, and then its fix. The options were argued, and none was timed.

## A whole file that the disk damages

A gateway signs for a file when its consumer confirms it. If the download had failed, confirming still said *delivered*, and freed the relays' good copies.

| option | verdict |
| --- | --- |
| Check the hash again at the confirmation | Reads up to 1 GiB under the device's lock, and calls a file damaged that the consumer has stored |
| Refuse the confirmation until the file is back | One file holds up every later report |
| End it as *damaged* | True, but throws away what relays still have |
| **The read that meets the damage takes the file's end back** | Chosen. The file is *coming* again and has no item, so confirming the old event leaves it alone, and its next end is a new event |

That happens once for a file, or a disk that loses everything would be fed for ever. Any end but *delivered* is then called *damaged*, since *expired* would deny that the device ever had it.
A file that is signed for already is left as it is. Our own example in Node would have stopped at the old event's `not_whole`, and now passes it over.

## A repeat after its deadline

The deadline was checked before the key was looked up, in the core and again in the command, which did the same to tickets. Now the key goes first. The repeat is compared by its deadline, since no validity is left to compare.

## `barred` after a request that had no answer

A custodian refuses a suspended sender unless it has the block itself ([truth-38](bugs/truth-38-barred-though-blocked.md)). To ask its peers would leave the answer *pending* whenever one is down, which is just this case.
So a copy counts its requests up to two, in the transaction that sends them, and a refusal of a repeat is *unknown*. That costs one more record written for each cancelled copy. On real processes a first request still heard `barred`.

## A takeover over two links

A standby's first `Forgot` is its takeover, and the next was a lapse, also if it was only the rest of the reminders on a new link. It now says nothing more until it has had a verdict. Repeating the number would not do: the authority takes that for a second copy.

## Errors that name their cause

We met some thirty failures through the command and the gateway, in a network namespace. Those of files mostly named the file. None of those of the network gave an address, and only tunnels logged a reason.

| where to keep reasons | verdict |
| --- | --- |
| In `Delay` | It is `Copy`, and programs match on it |
| In the reactor | It cannot tell a dial that was given up from one that lost a race, and the stand-in fleet would pay for it |
| **In the client's thread, by address** (`client/dials.rs`) | Chosen. The core only lists its links. An address counts as silent until an event says otherwise |

Two wrong guesses. We expected another network's relay to fail in TLS, but an invite has no relay's key, so the handshake succeeds and only the lease tells. And the first version reported authority nodes as "closed the connection", and logged that at every dial, though they had given their directions as they should.

## Bundles that end 4 s early

We left that. It is the margin that P3 states, which a relay uses in full once an expiry has cost the device its link ([custody-19](bugs/custody-19-expiring-backlog-ends-every-link.md)). A margin by the link's measured lag needs 16 KiB to have crossed, which a link with a few short bundles never has.
