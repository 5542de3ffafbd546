# The journal

Each file records one design decision: the problem, the options with their numbers, and what failed. It tells of its own day, so a later file may replace its design. The [manual](../README.md#documentation) has the present.

[`bugs/`](bugs/README.md) has a file for each bug, by its id, and an index that `tools/index-bugs` writes. Those there whose names begin with `not-a-bug` are suspicions that proved wrong.

## Custody and the relay

- [Custody: what counts as accepted, and one merge for everything](custody-protocol.md)
- [Runs, branches and what a receipt can prove](runs-and-branches.md)
- [Two survivors are enough](two-survivors.md)
- [Proofs in place of waits: pairing on a word, covers and early heirs](proofs-in-place-of-waits.md)
- [Reaching the authority through a peer](detour.md)
- [The fence: where sockets live](fence.md)
- [Expiry while a relay is frozen](expiry-and-the-timer.md)
- [The shape of the relay](relay-shape.md)
- [Choosing custodians](placement.md)
- [Shares of a relay's disk, and one admission check](disk-shares.md)
- [Shares beside one large holder](shares-beside-one-large-holder.md)
- [Keeping receipts](keeping-receipts.md)
- [Receipts without signature checks, and handshakes on helper threads](receipt-tags.md)
- [A position is proven before it leaves](proven-positions.md)
- [No frame buys unbounded work](bounded-work.md)
- [Overload costs time, and never progress](overload.md)
- [A relay whose thread is behind](busy-threads.md)
- [The quickest custodian, and overload that costs only the backlog](quickest-custodian.md)
- [Why phones stayed at a slow relay](leaving-a-slow-relay.md)
- [The price of distance](the-price-of-distance.md)
- [Rationing a slow disk](slow-disks.md)
- [Going round a slow relay, and leaving a silent one sooner](slow-relays.md)
- [Urgency: a bounded lead for an edge](urgency.md)
- [Large bodies on thin links between zones](thin-links.md)
- [Waking phones](waking.md)
- [The push bridge stores nothing](push-bridge.md)
- [A mailbox's records together, and erasing them](mailbox-layout.md)
- [Sorted runs in place of gathering](sorted-runs.md)
- [A relay's memory and start](relay-memory-and-start.md)
- [Sorting a flood, and starting amid one](floods.md)
- [How the log writes](store-writing.md)
- [When the log cleans](store-cleaning.md)
- [Late disks and former disks](late-and-former-disks.md)

## Links and formats

- [Transport: one mio loop, in place of a task for each connection](transport.md)
- [The Noise handshake, and who learns which phone dials](noise-handshake.md)
- [Callers that nobody has authorized](strangers.md)
- [Passes: who gets a handshake first](tickets.md)
- [Browsers and strict networks: the relay ends `wss` itself](wss.md)
- [One `send`, a listener, and waits that take nothing](bindings-send-and-listen.md)
- [Short frames](short-frames.md)
- [Public-key work once a run](run-keys.md)
- [Version 3 of the envelope and the receipt](version-3.md)
- [Files: a second lane that the recipient pulls](files.md)
- [A file has its bundle's promises](files-follow-their-bundle.md)
- [A bundle's receipt waits for its files' slips](receipts-wait-for-slips.md)
- [A file ends only on what its recipient or its custodians have shown](ends-of-files.md)
- [Where the lane for files was not just a second edge](files-at-relays.md)
- [Upgrading a live network](upgrade.md)
- [One floor: programs talk to 0.4.0 and later](floor.md)
- [Nodes where people run them](where-nodes-run.md)
- [The floor rises to 0.6.0](floor-at-0.6.md)

## The authority

- [Committing a revocation, and not trusting the log's driver](commit-rule.md)
- [Authority time](authority-time.md)
- [The directory: 5 million grants beside a 500 ms heartbeat](directory.md)
- [Authority nodes that forget](forgetful-voters.md)
- [An authority node's data vanishes while it runs](vanishing-data.md)
- [Restores that lose nothing confirmed](restores.md)
- [A restore is one closed step](closed-restore.md)
- [Witnesses: what a restored authority takes back](witnesses.md)
- [What the closed restore had left](ranks-and-outages.md)
- [Orders under a joining that a restore loses](lost-joinings.md)
- [Retired keys](retired-keys.md)
- [A zone is down, and then a disk is slow or a relay dies](second-failures.md)
- [Elections beside slow disks and long commands](elections.md)
- [Standstills that a promise forces](forced-standstills.md)
- [Leases that most nodes sign](countersigned-leases.md), and [what each vouches for besides](floors.md)
- [The root key signs nothing on the leader's word](root-keys-word.md)
- [One diagnosis](diagnosis.md)
- [The network's time never goes back](time-never-goes-back.md)
- [A restriction that is held up: keep a brake, and no request](held-up-restrictions.md)
- [Marks have owners, dates and one verdict](marks-with-owners.md)
- [Marks travel freely, and cards settle them](marks-that-travel.md)
- [A restriction that nobody serves is kept whole, and only holds mail](kept-requests.md), which replaces those marks
- [Decisions read typed records and one kind of operation, and no sentence](typed-operations.md)
- [After a blackout, wait for every relay](blackout.md)
- [A restore goes on only without relays that it does not need](needed-relays.md)

## Operators

- [A restriction outlives everything but its own undoing](restrictions.md)
- [Which bundles a new grant may carry](regrants.md)
- [Only a clock that cannot be ahead lets mail onto a new grant](clocks-and-new-grants.md)
- [Missions](missions.md)
- [A mission is an address that the gate checks](orders.md)
- [A person is not a name](people.md)
- [What a limited key reaches](limited-keys.md)
- [What `--issued-by` must do](issued-by.md)
- [Following the runbook at full size](lost-laptop.md)
- [When a report may say "never handed"](revocation-report.md)
- [Every answer has a word for doubt](words-for-doubt.md)
- [Reading spreadsheets without guessing](spreadsheets.md)
- [Finding a person in the audit](audit-search.md)
- [Finding the authority's leader from an operator's command](admin-client.md)
- [The web console](console.md)
- [The admin API, the audit's feed and encrypted backups](admin-api.md)
- [A roster's meaning is declared](declared-rosters.md)
- [A roster's sync that needs nobody](unattended-sync.md)
- [Doubt holds mail](doubt-holds-mail.md)
- [One order reaches the whole fleet](whole-fleet.md)
- [One kind of membership](filled-missions.md)
- [A relay stores why it admitted an order](stored-grounds.md)
- [Acts and grounds](acts-and-grounds.md)
- [The authority at ten times the fleet, and 1,000 relays](national-fleet.md)
- [Long jobs, and what waits for them](long-jobs.md)
- [Keys and repeats](keys-and-repeats.md)
- [A release's preview counts what its time frees](what-a-release-frees.md)

## The device

- [A lookout for phones that only listen](lookout.md)
- [The latest value wins, and expired bundles stay on the phone](latest-value.md)
- [The duty desk: a log of sealed facts, and a login that stores nothing](duty-desk.md)
- [The gateway: one commit for many callers, and the store as the only truth](gateway.md)
- [Consumers: a cursor for each, and a receipt only behind the slowest](gateway-consumers.md)
- [The gateway's rate: write a report twice, and take only what is read](gateway-rate.md)
- [A damaged file, a late repeat, and errors that name their cause](last-wrong-answers.md)
- [The device's shape: three parts over one transaction](device-shape.md)
- [Unsent mail is kept, and can be sent again](unsent-mail.md)
- [A damaged store becomes a restored device](rescuing-a-store.md)
- [What a device assumes of its folder and its output](a-devices-folder.md)
- [The device's store: an ordered map that is the only truth](device-store.md)
- [A device's records in blocks](device-blocks.md)
- [A phone's write leaves SQLite's log before its call returns](writes-leave-the-log.md)
- [One set of timers for loopback and for 64 kbit/s](device-links.md)
- [Two phones that stayed delayed beside good custodians](two-delayed-phones.md)
- [A phone's bad days: clocks, disks, readers, and hearing the end](a-phones-bad-days.md)
- [A hub's edges change in parts, and one rule lets everyone write to it](hubs-in-parts.md)
- [The operators' model breaks commands off](interrupted-commands.md)
- [Hubs: work for what changed, not for every grant](hubs.md)
- [A relay compares only where a peer can have something to give](narrowed-merges.md)
- [Cancelling a bundle](cancelling.md)
- [What *withheld* claims](withheld.md)
- [A standby for the dispatch server](standby.md)
- [`recv` into a pipe confirms nothing](confirming-a-pipe.md)
- [A repeat says what it repeats](standby-tickets.md)
- [One state for each copy, and one asker](one-state-for-each-copy.md)
- [One scheduler for each link](one-scheduler.md)
- [Converting a phone's store: alone, and in steps](converting-a-phones-store.md)
- [The web app: one log twice, and a clock that sleeps](web-app.md)
- [An SOS from the app](sos-in-the-app.md)
- [The app says who has a message, and only what it can prove](app-says-who-has-it.md)
- [Doubt is part of each answer](doubt.md)

## Speed

- [The baseline](baseline.md)
- [Getting the full incident under a second](harrowgate.md)
- [Fitting the Harrowgate incident on one disk, without making it easier](harrowgate-workload.md)
- [The incident on nine relays](nine-relays.md)
- [A hundred thousand phones on one machine](hundred-thousand-phones.md)
- [What a relay spends](relay-cost.md)
- [A relay that waits for memory](cache-misses-and-tempo.md)
- [Speed against Valkey](speed-against-valkey.md)
- [Separate machines, and what stood in for them](separate-machines.md)
- [The national incident on separate machines](national-on-machines.md)
- [Slow machines and distance, on one machine](slow-machines-on-one.md)
- [Where the time goes on separate machines](where-the-time-goes.md)
- [The targets that 0.7.0 misses, and why](missed-targets.md)
- [Where the time went in 0.6.0, at full size](where-the-time-went-in-0.6.0.md)
- [Where the national tail came from](the-national-tail.md)
- [A relay on all its cores](workers.md)
- [What a bundle costs a relay](halving-the-work.md)
- [The serving thread in the incident](serving-thread.md)
- [Figures before 0.7.0](figures-before-0.7.0.md)
- [Figures before 0.5.0](figures-before-0.5.0.md)
- [The figures of release 0.1.0](figures-of-0.1.0.md)
- [Timing the fixes of 0.3.0](checks-of-0.3.0.md)
- [Past figures from the operator's pages](past-figures-operations.md)

## Tests

- [The simulator, and what it found](simulator.md)
- [The model of operators' commands gains overlaps, repeats and time](model-of-overlaps.md)
- [Recording what really happened, from a busy driver](fleet-driver.md)
- [Running real clusters for tests, the demo and the load driver](local-cluster.md)
- [Making the tests dependable](dependable-tests.md)
- [Quicker and steadier tests](quick-tests.md)
- [Can the tests fail?](mutations.md)
- [An excuse needs a cause that the product did not supply](strict-checks.md)
- [Checking the promises from outside](independent-check.md)
- [The independent check of 0.5.0](independent-check-0.5.md)
- [The independent check of 0.7.0](independent-check-0.7.md)
- [Three failures of `chaos` with a starved driver](starved-driver.md)
- [Faults found in the releases](faults.md)
- [The test of an empty reconnect did not wait for an empty mailbox](empty-reconnect-was-not-empty.md)
- [A test's sender took one bundle's answer for the next one's](raw-sender-took-a-stale-answer.md)
- [Budgets, keys and standbys in the simulator](applications-in-the-simulator.md)
- [Room under the app's 1.5 MB](app-size.md)
- [A release under a stale lease that was a late date](late-dates.md)

## Reviews

- [Review of what admits a signature, a key or a byte](admission-review.md)
- [A review of what applications and operators are told](field-review.md)
- [The code against the contracts of what it leans on](library-contracts.md)
- [Missions, tried by someone who had not built them](missions-review.md)
- [What a reading of the relay found that the simulator had not](relay-review.md)
- [Review of the closed restore and of narrow time](restore-review.md)
- [A second reading of sorted runs](sorted-runs-review.md)
- [Review of run keys](run-keys-review.md)
