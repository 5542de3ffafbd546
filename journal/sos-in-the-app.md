# An SOS from the app

A worker could not call for help. These choices were made by reasoning, and tested in `app/tests/calling.js` and `missions.js`. None was tried with a person or on a real phone.

## Whom it calls

| option | why, or why not |
| --- | --- |
| An order to her mission | It waits for a list of members, ends with her leaving, and a member of a filled mission may give none |
| Her leads | No grant says who leads an ordinary mission |
| **By name, to all whom she reaches** | It needs no choice in an emergency. Under `--talk leads` those are her leads. A lead of thousands must narrow it beforehand |

A phone that was moved while offline would call only people whom it can no longer reach. So the open SOS goes again once none of its recipients is a contact.

## Hard to send by mistake

A countdown delays every real call, and a pocket can start one. A slider jumps to its end at one tap. So it takes a tap and then a hold of 2 s. Five taps do the same, since a keyboard or a screen reader cannot hold. A key's own repeats do not count.

## The lock

Locking ends the worker, which is what takes the keys out of memory. Putting the lock off until the SOS has left would leave the phone readable just when it is likeliest to be taken. So the engine covers the session: it shows the lock, refuses requests, checks the passphrase against the store's header, and closes once the SOS has left. It does not wait for the taking up, which might never come.

## Check-ins

They alone have a key for `latest`, and they have no words, so a replacement loses nothing else. They keep the usual 7 days: after a start, validity may count from the last connection, so a short one would set a new position aside as too old. Only the latest can call her about a failure.

## Missions and leads

The device now keeps, for each incoming grant, the missions whose orders it takes at present. The record that it had keeps those of held edges too, since their mail may still come. A mission is hers while anyone can write to her in it, or she to it.

Naming the leads under `--talk all` would need them in each grant. The authority signs no grant anew when an ordinary mission's lead changes, so the app would go on naming a former one. That was not built, and the app says "You hear from".

## Taking an order back

The format has no word for it, and a reader of 0.6.0 would pass one over. So the app stops the order, and sends an urgent answer that quotes it. Someone who never got the order gets that answer too.
