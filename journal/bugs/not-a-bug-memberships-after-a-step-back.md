# Joinings and leavings from before a step back misdirected no order

[By reading](restore-33-order-after-the-time-is-set-back.md), relays and phones go by dates of joinings and leavings that lie in the future once the time is set back.

We founded a network five hours ahead on the real programs, corrected it with `confirm-time`, and played these cases. Each ran once, and ended as it did in a network whose time was right.

| before the step | after it | result |
| --- | --- | --- |
| Joins | An order | Delivered |
| Leaves | Returns; an order, sent at once or queued offline | Delivered |
| Leaves and returns | An order | Delivered |
| Leaves and returns | An order waits at the relays; leaves again | `not_member` |
| Joins; an order waits | Another waits; leaves | Neither is delivered |
| Joins | An order is queued offline; leaves | `not_member` |
| Joins | Leaves and returns; an order is queued offline | Delivered |
| The edge is revoked | Granted again; mail, sent at once or queued offline | Delivered |
| The edge is granted | Mail is queued offline; revoked and granted again | `withheld` |
| The phone is replaced | An order and mail | Delivered |

Senders on 0.2.0 and a leaver's release were not tried. A release of quarantined mail does go wrong: [restore-82](restore-82-release-misses-mail-stamped-ahead.md).
