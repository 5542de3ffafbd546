# A roster's meaning is declared

## The problem

The reader of 0.4.0 took the columns that it knew, and guessed whether any other might say who had left: by English words in
the heading, by marks, by the spread of short codes, by past days. Of the journal's 25 roster bugs, most were a guess that
missed, and each fix was a longer list of words. Six misses were still open, each with exit 0 and a leaver who collects or a
grant that nobody approved:

| miss | the guess |
| --- | --- |
| `Active` beside a past day under `Austritt` | A status outweighs a column with an unknown heading |
| `accountExpires`, `userAccountControl`, `OU=Disabled`; and 1601-01-01 made a leaver | A day looks like a date, and a date is a day |
| roster-25: `nein` under `Genehmigt` | Columns speak English |
| roster-18: a hire who withdrew | A gap of over 90 days is a rehire's |
| roster-23: `24-03-28` | The reading nearer to today is meant |
| roster-9: a cut just before the last day | An empty last cell is empty |

Each file is byte for byte another organization's, where it means the opposite. So no better guess exists. Only the operator knows.

## The design

Every column, status word and date form is documented or declared. Anything else stops the run with the line to add.

- **A column** has one field, or is `unread`, and then nothing looks at it.
- **A word** is `active`, `left` or `neutral`. Two values were not enough. With `Enabled = True` as *active*, every contractor
  whose account has run out contradicts her last day and stops the night's run. Letting a last day always win would instead
  drop rehires in silence, whose rows keep the old one.
- **A date** is read in every order that fits the file's dates of its shape, and counts if all readings answer the question
  alike. So most files need no form, and the lean towards today is gone, on the command line too.
- **The mapping** is TOML with dotted keys and no tables. With tables, a line that is pasted at the end lands in the wrong one.
- **The draft** writes `?` wherever it does not know, and a `?` does not load. It calls a column `unread` only if *every* word
  of the heading is on a short list. The old rule took any one word, which is how `Login Enabled` passed (roster-21).
  It does not declare an id that may count rows, since a declared one counts as the operator's word.

## Options

| option | outcome |
| --- | --- |
| Wider guesses | Two rounds for grants and three for rosters each stopped ordinary files and left other words out |
| Flags alone, `--column unread=` for each column | Kept for one run. But a word then holds for every column, and a wide export has dozens of flags |
| A draft that calls all unknown columns `unread` | Not built. One command and no edit, but whoever does not read it gets `Austritt` back |
| Know only Postern's own headings | Not built. It would save about 130 lines of headings, and stop every `name,department,employee id` that 0.4.0's manual promises to read |
| Refuse every file with no final line break | Not built. It would save `cut_row.rs`, `LastCell` and most of `ending.rs`, about 180 lines. But many exporters and most typed files end so, and the checks by the authority's names cost them nothing. Only a row that may have lost its status or last day is refused |
| An expected count of rows | Not built. A file cut between rows makes leavers, which only holds mail, and `unusual.rs` counts those |

## Numbers

**Size.** The estimate was 1,500 lines fewer. `crates/operator/src` went from 3,824 lines to 3,759, and the command gained about 70.
Some 1,100 lines of guessing went, and about as many came back as the mapping, its messages, the draft and the documented
headings. The estimate had counted the table reader and the telling apart of namesakes as guessing, and neither is.

**Time.** `device sync` of 40,000 rows with 400 movers, in the dev profile, old and new alternately, against one local cluster
on a machine with a load of about 50 on 32 cores. The command's own CPU time is in brackets.

| file | before | after |
| --- | --- | --- |
| Four documented columns | 0.82, 0.84, 0.86 s (0.32, 0.38, 0.32) | 0.81, 0.99, 0.86 s (0.30, 0.40, 0.38) |
| Twelve columns, with a status, dates and a mapping | 1.36, 1.91, 1.54 s (0.77, 0.82, 0.91) | 1.45, 1.43, 2.22 s (0.79, 0.76, 0.90) |

No difference shows above that noise.

**Respelled files.** Two rosters and two files of grants were saved again in 234 ways, and a mapping in 27. None was misread.
One ordinary form is refused, on purpose: a further column.

## Wrong guesses

- That a cell with a closing quote shows a whole row. It shows a whole cell. An export that quotes everything, cut just there,
  still kept its leaver after the first fix.
- That a choice in a mapping could set the other headings of that field aside, as `--column mission=` does. A new
  `Org Unit Path` with `/Disabled users` would then pass unread. Only the flag does that.

A review found five more, each taken without a word:

| the guess | the file | now |
| --- | --- | --- |
| A count beyond the calendar means never | Milliseconds under `unix`, which the error message had suggested. Every leaver stayed | Only the year 9999 and the largest number do. Any other after 2999 stops the run |
| `9999` anywhere in a date means never | `2026-12-31 23:59:59.9999` | The time of day is not looked at |
| One later hire date vouches for all of a person's rows | A history with her old team, her leaving, and her new team. She was in both | Each mission needs such a row. Demanding it of each *row* would stop a history with one team |
| A grant's start matters only if it lies ahead | `start date` a year ago, and `days` 30. It was granted, and renewed each night | The length counts from the start. Stopping once it is over would still have granted too long before that |
| `displayName` and `office` say nothing of leaving | `Ana (Terminated)`, under a draft that nobody read | The draft leaves such a column open. It sees only that day's cells |

The scenes' controls also passed if the file was refused, so they would have passed a reader that refuses everything. They now must be taken, and keep her in while she stays.

## Costs and limits

- A wide export needs a mapping once. A new column or status stops that night's run, and that day's leavers stay in until someone looks.
- A declaration is believed. `unread` on a column that says who has left keeps her in, and `no-final-line-break` gives up the check on the last row.
- Rows of one id that disagree no longer count by their order, which is a guess too: histories come newest first as well.

## Beside it

**roster-14's rest.** An import is issued on after its leader has died, and nobody held its claim on new names. Its waiting rows
are in the state, so new missions are now compared with those, and new devices wait for them.

**A mission that outgrows its orders.** Refusing that sync would keep the night's leavers in, and a large mission may be
there for its edges alone. So the sync and `status` said it, until [orders grew](whole-fleet.md).

## What stops a sync, as of 0.5.0

| refused if | unless you pass |
| --- | --- |
| Over 2% of the devices, and more than two, lose a mission without gaining one | `--max-leavers N` |
| Over 2% of the devices, and more than two, are leavers who come back | `--same-people` |
| Over 10% of the open edges end. A small network may lose three average devices' edges, but not nearly all | `--max-ended N` |
| Over 10% of the devices move, and more than ten or a third, unless they only leave one or two missions | The same |
| Row after row takes a nearby row's mission | The same |
| Most of a mission, and more than two devices, move to one that does not exist yet | The same |
| Over 10% of the waiting bundles are concerned, and they are over 500 and outnumber the devices | The same |
| The file stops, with no line break, in what may be half a name, an id, a status or a last day | |

A row counts as not listed if any status says *left*, if its name ends in `(Terminated)`, or if a last day is over. A past last day is weighed so:

| since that day | the status is active | it is not |
| --- | --- | --- |
| A rehire date has come | She stays | She stays |
| A hire date has come | She stays | The run stops, since she may never have started |
| Neither | The run stops | She has left |

The run also stops if one id stays in one row and has left in another, unless each mission in which she stays has a row with a later hire date. `--left NAME` or `--active NAME` settles each of these.

A row that could give one person's phone another's missions stops the run:

| in the file | what to do |
| --- | --- |
| Two rows of one name and no ids, which differ in an address or their status, or come from an export of people | Give them ids. If they are one device, pass `--column id=` |
| Two ids for the name of a phone that has none yet | Say whose it is with `device identify NAME ID`, which also changes an id |
| A known id with another member's name | Check that the column has not slipped |
| A known id with a wholly different name, or with a new name and a new mission, a recent hire date or a note | Pass `--same-people` if it is the same person. If not, give the old phone another id |
| A new name, a return, or a namesake's move, with an id that may count rows: a number under a bare `id`, or none higher than the file is long | Map the column as `unread` if it counts rows, and as `id` if not |
| No id, where other rows have ids and the phone of that name has one; or someone's former name with a new mission | Give the row its id, or pass `--same-people` |
| Two rows with different names or ids that mean one phone | Give two people an id each |

A leaver's phone that is not revoked, or her invite that has not run out, comes back only by her id, or with `--same-people`. A row with her name alone is reported, the rest of the file is applied, and the command exits with 1.
If it is another person, give the row another name or an id. Her row is also kept out if her status is empty and the file gives one to others who stay, or if the file stops in her status or last day with no line break.
So it is if the status or last day that said she had left is missing or empty in the whole file, unless her hire date is after her leaving.
