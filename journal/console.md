# The web console

## Keeping it from being a way in

**Problem.** The console holds a key that can cut off the whole fleet, and listens where every local user,
and every site open in the operator's browser, can send it requests. The alternatives were argued, not built.

- **No cookie.** Cookies ignore ports, so any other server on 127.0.0.1 would be sent the session. The
  token lives in the page's storage, which is bound to the port, and travels in a header. That also leaves
  a forged request nothing to ride on. The price is that script in the page could read it.
- **So the page can run no foreign script.** Names are typed by other operators. One function builds all
  elements and makes strings into text nodes, and the policy turns on trusted types with none allowed, so
  that a later `innerHTML` throws. A framework would escape as well, but put npm into `cargo install`.
- **The login token is in the fragment.** In the path, a terminal's or a chat program's link preview would
  use it up.
- **One route passes the operator API through,** with a short list of what may pass. A route for each page
  would have restated every type. Nothing that yields a secret or makes a grant is on the list.
- **The server samples, once a second,** so that a new tab has its plots at once and ten tabs cost the
  authority no more than one.

**Measured** in Chromium with 60 relays, 40,000 devices and 500,000 grants, from the change of address to
the rows being in the page, five times each, at a load average of 80: overview 21 to 29 ms, devices 29 to
39 ms, one device 16 to 30 ms, audit 15 to 19 ms, revocations 12 to 23 ms, and the report on 3,000 devices
92 to 123 ms. One search took 13 ms.

**What looking at it showed.** I had set a checkpoint to count as late at 2 s, but healthy relays reach
that, because the authority adds the age of their last report; it is 3 s now. And I had labelled a plot
"copies stored", which under load ran level with deliveries instead of three times as high. The counter
counts accepts.

## Nothing stale looks live

**Problem.** A frozen `postern console` left the page green, because only a failed request raised the alarm, and a hung one never fails.

The page now judges by a timer of its own, and dates an answer from when it was *asked*: one that waited inside a frozen console is old when it
arrives. The server adds the age of its own last status. Past 3.5 s, every page turns grey and the verdict is withdrawn.

## Refreshing without a framework

Replacing a page each second lost focus, scrolling and selections. Twenty lines now compare the new tree with the old by position, and change
only what differs. Keyed rows would be more exact; in their place, the focus follows its link when a list shifts.

**What only a browser showed.** `onkeydown: ({ key }) => key === "Enter" && …` returns `false` for any other key, which cancels the key: nothing could
be typed into any search. The same shape kept Escape from closing a dialog. Both read as correct.

## Names

A revocation holds ids. Storing names with it would double its size in the log, and leave those of 0.1.0 without any. They are looked up when a row is
shown or searched, so a mission is a device's present one. Searching the revocations of 3,000 devices added about 2 ms to the command.

## Under load

The figures above were taken with no phone connected. `bench/operators` now keeps the fleet running while it times. These runs had 60 relays, 40,000 devices
of which 3,000 were just revoked, and 8,000 connected, on 32 cores **shared with other builds and tests**, so they are only a guide. Each cell is the median and
the worst of nine, in milliseconds, until the rows are drawn.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| `bench/operators` with | `--thin 20 --rate 1000` | `--thin 10` | `--thin 10` |
| Accepted a second; copies queued | 1,130; 2.8 million | 5,670; 6.0 million | 5,680; 5.8 million |
| Load average | 31 | 99 | 59 |
| Overview | 37 (49) | 84 (**576**) | 50 (74) |
| Devices; one device | 36 (40); 26 (33) | 64 (87); 92 (174) | 58 (73); 44 (62) |
| Missions; revocations | 31 (41); 24 (32) | 145 (228); 141 (201) | 44 (99); 47 (87) |
| The report on 3,000 devices | 147 (170) | **467 (1,172)** | 153 (228) |
| Quarantine | 58 (68) | **366 (427)** | 95 (99) |
| Audit | 27 (44) | 128 (236) | 42 (51) |

Bold figures miss the 300 ms. Until run 3 the report asked for its three lists at once, and the leader answers one at a time. It now asks in turn. How much
that gained is not known, since the load fell too. In run 3 the console's own server was a debug build.

## Warnings that Enter passed, and pages that moved

- **A warning needs another act than the one that raised it** (console-970). "Submit again to confirm" is passed by a double or held Enter. A delay would only slow that down, so each doubt has a box to tick, and typing clears it.
  The refusal of a namesake no longer advises `replace`, which would revoke the colleague's phone.
- **A list that shrinks is paged by name** (console-971). By offset, each phone that joined between two pages hid one person. Whom the sheet leaves out was a difference of two counts, of which only one had suspended devices. The authority now names them.
- **A preview counts what the release would newly free** (console-972). Relays leave out what their gate already lets through, and files that had not come whole by the time.
  To tell a last piece without reading the disk, the index's flag for a header that stands for its ancestors is now set only on that piece. A new flag would have taken a bit from the index of bodies.
  Pieces that 0.6.0 indexed all have the flag, so a half-uploaded file from before the upgrade can still be counted. The preview says *at most*.
