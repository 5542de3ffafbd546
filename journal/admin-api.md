# The admin API, the audit's feed and encrypted backups

Model-written. In a trial of 0.4.0, curl, Python and Node all failed the admin port's handshake. The audit had no cursor and no
refusals, and `strings` showed the staff's names in a backup that also held the signing key.

## The API

| question | chosen | not chosen |
| --- | --- | --- |
| Where it runs | A process of its own that holds operators' keys, on the commands' client. The authority alone decides roles and scopes | On the nodes: tokens would be a second kind of credential, to replicate and restore |
| Its requests | Small types that refuse unknown fields. Answers are the authority's own types | The console's old pass-through of `Request`. It ignores unknown fields, so a misspelt `dry_run` makes the change |
| A pending change | 409 `pending` | 202, which `curl --fail` and `response.ok` take for done. 503 was built first: schemathesis called it a server error on three routes, and the server is indeed well |
| Idempotency | The request's id is a hash of the operator, the key and the whole request | The key alone: the authority answers a known id with the first outcome, so a reused key would call another phone's revocation committed |
| Rosters | The file's text, through the commands' reader | Rows in JSON: the guards against namesakes and cut files are in that reader |

The console mounts only the routes that its pages call. Its own three are login, logout and the cached status for the plots.

Schemathesis found that `u64` and `u32` take more than the `int64` and `int32` that they are described as, and that a tagged enum's schema allows keys
that serde refuses. It then seemed to hang. It learns names from answers, and had renewed its own key into the past and gone on to change the real relays. Those routes now get spare names.
Writing the console's replacement showed an older fault: one that named the phone by id could not be repeated, since the first attempt retires the id.

`bench/admin-api`, on 12 cores of a busy 32-core machine, with devices that are invited and have not joined. Milliseconds, median and worst of 9:

| | 400 devices | 40,000 | the command, 40,000 |
| --- | --- | --- | --- |
| Add a device | 11, 18 | 14, 47 | 63, 76 |
| Revoke one, to the commit | 19, 48 | 16, 38 | 69, 100 |
| Search | 8, 16 | 20, 26 | 71, 110 |
| A page of up to 10,000 | 12, 17 | 74, 92 | 100, 117 |
| An unchanged roster (3 runs) | 26, 27 | 531, 550 | 517, 579 |
| Replace (3 runs), which waits out the reopening gap | 1,220, 1,230 | 1,237, 1,274 | 1,289, 1,294 |
| 300 invites; with QR codes | | 22, 28; 608, 693 | |

The worst gap was the codes, at 2 ms each. They are now drawn on eight threads. Alternately, with no cores reserved and a load of about 100, a page took
1.10, 0.74, 0.82, 0.82 and 0.90 s before, and 0.52, 0.89, 0.51, 0.37 and 0.53 s after, with the same bytes. Eight free cores would allow about 0.1 s, which was not measured.
A fixed mask would save the library's trial of all eight, but could give codes that scan badly.

## The audit's numbers

An entry's rank is drawn from the time and outlasts a restore, but shows no gaps, and a restore inserts entries behind a cursor. Its index in the log is dense,
but a restored log can be shorter than the lost one, and an old cursor would then hide new entries. So numbers are indexes, and at each reopening those since the closing
jump to a number from the time. A collector gets some entries twice, and misses none.

Every relay keeps every entry for good, so refusals have a quota for each key. They ride in the next log entry, which an answer waits for anyway, and cost no sync.
A first version had one quota for a key's whole hour. An earlier refusal then hid the first call after the key's revocation, which is the one that matters most.

## Backups

`age` 0.13 brings about 140 crates, among them second versions that `deny.toml` forbids, and calls itself fit for testing only. A backup is instead encrypted as a payload is,
and its key is wrapped by rustls's HPKE for the X25519 forms of the root's and the voters' keys. The leader does it, so an admin's key no longer yields the signing key that way.
With 40,000 invited devices it took 0.38 to 0.58 s for 2.9 MiB. The leader holds two copies in memory meanwhile.

A node that is newer than the backup cannot open it. A key from `genesis.toml` would have let it, but also every replaced or seized node. Refusing would have made an ordinary restore
need the root key. So such a node checks the file's network and checksums, starts empty, and copies a restored node, as it would after losing its disk.
