# Nodes where people run them

A trial on systemd, in containers and on cloud machines found four assumptions that held only on a developer's machine.

| id | what happened | the rule now | rejected |
| --- | --- | --- | --- |
| node-1 | A secret from `LoadCredential=` was refused. Its mode is 0440, since the group's bits show the access list's mask | If those bits are set, the list is read. Only the owner and the process's own user may have rights | Trusting whatever lies under `CREDENTIALS_DIRECTORY`: any caller can set that, and other tools use access lists too. A library: the one that is kept needs libacl, for eight lines |
| node-2 | An authority node behind a NAT's address did not start | Nodes and relays share one `listen_address`: every interface, unless the address is loopback | Falling back when `bind` fails. An address that comes late at boot would then widen the port unasked |
| node-3 | A container's first process ignored SIGTERM, and SIGHUP ended servers | One place, before any command runs, gives a first process the default's effect and has servers ignore SIGHUP | A handler in each command: the next command would lack it. Ignoring SIGHUP in `recv --follow` and the console, which belong to a terminal |
| node-4 | `status` was well with an expired or missing intermediate certificate | The relay verifies its chain as a client would | See below |

## Which roots a phone trusts

A relay cannot know. A leaf with no intermediates, the usual slip of `cert.pem` for `fullchain.pem`, looks just like one from an organization's own root.

| option | verdict |
| --- | --- |
| Check only the dates of each part | Misses that slip, and objects to an expired cross-signature that no phone needs |
| Mozilla's roots, compiled in | They age with the release, and know no organization's root |
| The machine's roots, and any root in the file | **Chosen.** An organization with its own root adds it to the file once, and is told so |

A machine with no roots, such as a bare container, judges the chain only up to its last part. A self-signed certificate is judged by its dates and host alone.
