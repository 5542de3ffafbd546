# One floor: programs talk to 0.4.0 and later

[The floor is now 0.6.0](floor-at-0.6.md). The ways of telling an old program still hold.

**The problem.** Relays served every library since 0.1.0, and some wrong answers could be mended only in the sender. One on 0.2.0 that is rolled back with its memory
loses a bundle and hears *delivered* ([truth-80](bugs/truth-80-rolled-back-sender-on-0.2.0.md)), and it hears *withheld* of a bundle that was read. The checker had an option to excuse that.
CI built three old releases, and nothing upgraded a network of 0.4.0, the one that users run.

## Telling an old program

| who refuses whom | by what | why not otherwise |
| --- | --- | --- |
| A custodian, a library | A first Hello with neither `version` nor `wants_ends` | 0.4.0 has no version, and is the only release that sets `wants_ends` |
| The authority, a relay | The version in its report | 0.4.0's Hello may be the same bytes as 0.3.0's. So an old relay has a lease until its first report, once for each boot and leader |
| A library, a relay | A serving Welcome without `marks_ends` | Such a relay could not say when a directory was whole ([truth-58](bugs/truth-58-no-grant-midway-through-a-directory.md)) |
| A relay, a peer or the authority | A Pong without `keeps_give_ups`, a Feed without `names_earlier_phones` | 0.4.0 always sets both. The branches that they chose are gone |
| The command, the authority | The leader's version in `status` | Asked first only for changes of permissions. Revoking and suspending by name mean the same in each release, and take one request as before |

The dismissal comes before any serving Welcome, which an old library takes for success: it would dial again at once. But a revoked phone needs the Welcome's signers to check its card, and only a custodian
has that card. So other relays still point the way, and a revoked phone is greeted and dismissed as before.

An old command cannot be told at the authority, since requests have no version. It gets today's meaning of what it asks.

A bare Hello was also what every thief in the tests sent. They would all have been dismissed, and the fence's tests would have passed for nothing. They now use `Hello::new`.

## Testing what older releases stored

| option | verdict |
| --- | --- |
| Build each release in CI | One more build with every release, for programs that are now refused |
| Samples of single formats, as the logic tests have | They stay, but none has relays, authority and phones that must agree |
| Whole stopped networks | **Chosen.** 19 archives, 3.8 MB |

[The first upgrade](upgrade.md) rejected stored folders, since their grants and bundles expire. A wall clock that is set back to ten seconds after the stop mends that. Addresses are signed too, so each sample has a
loopback address, and tests that share one take turns. They are written under a boot id of their own, or they would open differently on the machine that wrote them.

The first set took 21 MB. Sealed bodies do not compress, and the three relays' copies did not compress against each other. So files in samples have 20 to 40 KB, where the live tests keep 15 MB. What that costs:

- No sample has half an upload on a relay, only a whole one that was never accepted.
- A phone's store gets 6 MB of filler rows before its migration is killed, so that it still takes several transactions.
- To its programs a sample has had a power cut. So a cancellation of what 0.2.0 sent is rightly *maybe*. The exact words are tested live from 0.4.0.

**What the live tests found.** No fault in the product. The zone-by-zone run failed twice for its own reasons. It waited for an old node to stop, which none did while entries kept their version.
And 0.4.0's checker objected that reports were not vouched for "though no node had failed", since the kills reached the history only after it had run.

## What a card says

A phone on 0.4.0 drops a body of a new form, so a later sender must know each recipient's version, also offline. The card has it.

| choice | options |
| --- | --- |
| Who says it | Not the relay, from `Hello.version`: a seized one could have mail sealed that its recipient drops. The device signs it, in the enrolment or in a `Formats` |
| How it travels | In each Hello until the card agrees, so nobody stores or answers it. A frame of its own would need a place in the link's logic, and a retry |
| Where the log keeps it | A keyless card would have needed no new snapshot format, but doubles the cards. A map in version 5 holds it, and a restore takes it from the device's own card |
| How far it goes | To the authority's own version. Otherwise a phone could count upwards, and have its card sent to all contacts each time |

A sender on 0.4.0 may have taken a raised card and dropped the field, so its update fetches the directory once more.
The version never falls. A standby or a backup on the older library is then behind its card, so a release that first sends a new form must still hold it back by what `Collect` says.

## What a second reading found

No fault in the product. The zone-by-zone and put-back tests had been eased while the log's entries kept their version, and stayed so at version 5. Both now insist again that an old node stops.
The sample's late order could have been missing altogether, and now must come. A raise that races a restore has a test: the card stays revoked.
