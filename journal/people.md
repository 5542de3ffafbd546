# A person is not a name

Since 0.7.0, a row without an id no longer moves a phone to another mission: [it is kept out](doubt-holds-mail.md#namesakes).

**Problem.** A roster's rows were matched to devices by name. Two employees of one name got one device, and a new hire with a leaver's name brought the leaver's phone back (F4).
Among 40,000 people, namesakes are certain, so refusing them would stop every nightly sync.

## Where the id lives

| option | against |
| --- | --- |
| In the device's dossier | It is on the device's card. The first sync with ids would send 40,000 cards again to every phone that has an edge with them, each larger for good |
| In a table of the snapshot | A restore loses it, and the next sync would then bind ids by name again |
| **On a keyless card, found by the device's name** | One more small card for each person on three relays. No phone fetches it, no stored layout changes, and it can come back before or after the device's card |

A server's long list of memberships went the same way (F12). At about 40 bytes each, 1,200 of them on its card would have cost each of its 40,000 phones 48 KB at every change.

## Renames

We first meant to rename the device. But an offline phone queues mail by name, and a restore joins a name's phones by name. After a rename, the old name could lead nowhere,
or to the next hire. So a device keeps its name for life, and the roster's name is a second one that operators' commands take. The price is that phones go on showing the old name.

## What ids add in danger

A name that is wrong makes a leaver and a joiner. An id that is wrong moves a *phone*. A column that was sorted alone, or that counts rows, looks like many renames.
So a rename is refused if the new name is another member's, if the mission changes with it, or if the two names have no word in common.

## One rule for doubt, and one exception

A row's number was at first doubted only under a bare `id` that ran 1, 2, 3 in order, which let a phone pass to another person.
Now a row that changes whose a phone may be (a new name, a return, a choice between namesakes) needs an id that cannot be a row's number, or the operator's word. A number may be a row's
if it is under a bare `id`, or if none in the column is higher than the file is long. Mail stays held while the sync is refused.

The exception: under the heading `device`, a device that has no id comes back unasked to a mission that it left within seven days. We took that out once (d74a60a), since "Monday's file was wrong"
and "a namesake was hired on Tuesday" are the same two files. That went too far. Such a row names a device and not a person; 0.2.0's docs promise that listing it again brings it back;
and a refused nightly sync also keeps that night's real leavers in. Four tests, the month of rosters among them, had to pass `--same-people`, the month on every night, as an operator's script would have.
The price is that whoever puts people's names under `device`, and gives one to a new hire in the same mission within the week, brings the old phone back.

| option | why not |
| --- | --- |
| Refuse every rename | 40,000 people rename about daily (a guess). Every nightly sync would stop, leavers and all, or be given `--same-people` for good |
| Refuse any file whose ids may count rows | It stops small rosters with real numbers 1, 2, 3 on days when nothing is in doubt |
| Take many returns at once for a mended file | One server that was cut off would still be refused |
| No exception for `device` | Tried, as above |

What no file shows: a namesake who takes a row with no id overnight, and an `Employee Number` such as 1002 that passes to someone with a like name in the same mission. That is a marriage, byte for byte.

## Wrong guesses

- Dropping `Terminated` rows in the reader. On the first sync with ids, the terminated Ana's row is the only sign that the active Ana is another person.
- Folding U+2800 into the key of a name. A stored log that added both spellings would replay to one device, and every later index would shift. New names are refused instead.
- Knowing only `N/A` and `NULL` as a missing id. New hires wait with `TBD`, so Eve Smith's phone would have passed to the next Smith with that "id" as a rename.
- Comparing ids as text. Saved copies of one sample wrote `1001` as `1001.0`, which would have made every person a leaver and a joiner.

## Sources

Google's and Entra's headings are from exports quoted in public repositories, and BambooHR's fields from its list of field names. Workday's reports are defined by each
customer, so its headings are the usual field names, and its suffixes such as `(On Leave)` were not confirmed. No export from a live system was tried.
