# phone-1240: lookouts take a relay's last open files, and phones are turned away

A [lookout](../lookout.md) counted like any trusted link in `Listener::admits_client`. Three relays with room for about 62 phones each served 100 listeners, and then turned away 62 of the next 65.
The package's unit sets a high limit, so this takes a unit, container or shell of one's own.

| option | why, or why not |
| --- | --- |
| Ask operators for twice the files | A network that is upgraded loses phones until somebody reads that |
| Take lookouts only below half of the limit | Those that are in would still hold the places that a dead zone's phones need |
| **The relay only *tolerates* a lookout's link, and the reactor ends one whenever another caller needs its place** | Chosen. It takes no new one above seven eighths of the limit, where each would only push another out |
