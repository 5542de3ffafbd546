# Marks travel freely, and cards settle them

Replaced in 0.7.0 by [kept requests](kept-requests.md).

## The problem

[Marks](marks-with-owners.md) were lost when only some nodes were restored (restore-231), or all were wiped (restore-235). They also came back when they should not: `status` took one for fresh (restore-237), and four of 5,000 seeds ended with deliveries closed for a leaving that was long done (check-4).
The two pull against each other. Every further place that keeps a mark is one more that can revive it, and the only test for that was a wall clock's date.

## The design

A mark's name is the same for every revocation of a name, so a card that settled a name would lift the next theft's mark. But an *asking* can be named: its **stamp** is a hash of the leader's random reign and the entry's serial number.

| question | answer | what else was weighed |
| --- | --- | --- |
| What settles an asking? | The entry that lifts its mark writes a card for each stamp. Relays get that after the repeat, and give both back. A whole log drops a mark whose stamps all have cards | The last checkpoint's number in place of a date. A log that has heard no relay does not know it |
| What do nodes keep? | The marks of any data that they set aside, in `data/held-up`, until the log has or has settled them | Merging them into the backup that begins a history, as before. No backup begins one if a log is newer |
| How do they reach the leader? | A node that rejoins trades marks with both others before Raft starts. No history changes without such a node | Probes. A node that has run all along could lead and open before its next one |
| What do relays keep? | One sealed *deposit* of all marks since their last lease. It comes back in the Hello, so no relay counts as heard without it | A `Recall` for them has no limit on size, but adds a state to each hearing |
| A mark that comes after the first lease? | It is logged as settled, with a warning | Closing then stops all mail, and keeps none back |
| A mark that is found void? | It gets no card, and is judged again if it returns | With cards, strangers could add 1,024 to every relay in each outage |

That removed the comparison of logs' ends, by which a restore guessed whose marks were settled.

## The model

`restore::brake_model` now also wipes all nodes, and reopens in mid-run. It checks that nothing settled is ever held up again, and that no repeat is lost along with its mark. It passes 400 seeds.
The trade between nodes is outside it, and is tested on real processes alone.

## What it costs, and what is left

- A new log entry (`Settle`), a new kind of record at relays, and one card for each reign in which a request was held up.
- A deposit has 256 KiB. Further marks were on the nodes alone, until restore-541. A relay of 0.5.0 keeps none.
- A wipe of all nodes before any relay is in reach still loses a mark. A backup can bring that one back unsettled, and then its date decides the advice.
- Whoever has a node's `genesis.toml` and a seized relay can make marks up, which closes deliveries at each election until that relay is revoked.
