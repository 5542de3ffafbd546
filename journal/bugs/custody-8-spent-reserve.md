# A full relay spent its reserve on grants, and then stood still

**Found by** an independent tester of custody.

**How it showed.** With three full disks and an import of grants, no phone got its mail and no revocation committed. Each relay's unwritten data grew to 911 MiB. A single full relay never
freed the files of bundles that had been collected, even after a restart.

**Cause.** Grants were appended whatever the room. Once the reserve was gone nothing became durable, and a release needs a durable clearance. A dead segment goes only when all earlier appends are durable,
and those were waiting for a file, which only a dead segment could give.

**Fix.** Grants and cards are appended only while the reserve is whole. Otherwise they are in force from memory, where the directory lives anyway, and the relay does not call them saved. A bundle's grant is written before the bundle.
The store now knows whether a record was *moved* or simply *given up*, as a collected bundle is. When it has run out of files, it reuses a dead segment as soon as what was moved out of that one is durable.

**Tests.** `full_disks::grants_leave_the_reserve…` in the relay, and `a_store_that_has_run_out_of_files…` in the store.

**Dropped on paper.** Not reading the feed while full. Renewals would not have arrived, and no order is released under a directory that is behind, so deliveries would have stopped all the same.

**Cost.** While two custodians are full, a command that adds many grants stays pending. A crash just after such a reuse can take a receipt along with its bundle, and the relay then fetches it from a peer.
