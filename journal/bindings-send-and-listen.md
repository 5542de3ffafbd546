# One `send`, a listener, and waits that take nothing

**The problem.** The bindings had four kinds of `send`, for names or a mission and for a validity or a deadline, and a batch took only one of them. Each new option would have gone into all five.
A service had to poll. And in Python no signal's handler ran during a wait: SIGTERM had done nothing after 20 s, and a list of records printed as `[Pending()]`.

## Sending

| option | why not |
| --- | --- |
| `send(to, payload, options)` with a record | Released programs pass the validity and the key in third and fourth place. A record after those would split the options in two |
| A new name, such as `post(Outgoing)` | The plainest name would be the weakest call |
| **Named arguments with defaults** | Chosen. Python, Kotlin and Swift all have them, and they are the fields of `Outgoing` too |

Rust has no named arguments, and a new field would break every `Outgoing { .. }`. So it has `Draft`, which `Outgoing` and `ToMission` convert into, and all roads end in `Device::send_all`.
`to` stays required, and is `[]` for a mission: a default there would force one on the payload, and a forgotten payload should be an error.

## Waiting

`confirm(n)` erases everything up to `n`. So an event that is taken and never shown is lost for good at the next confirmation, and a wait that is given up must take nothing.

| option | result |
| --- | --- |
| Python waits in another thread | After Ctrl-C the abandoned thread takes the next events |
| Python calls `next_events` in slices | A handler's exception comes just as a slice returns, with whatever that slice took |
| **`wait_for_event`, which takes nothing** | Chosen. The core looks ahead. At first the client kept one event aside, but that one counted as shown: `confirm` erased it unseen, and it still came after a confirmation |

Python's main thread calls it in slices of 0.1 s. `sync`, `cancel` and `join` cannot be sliced, but keep their results in the store, so those do run in another thread.
At first `wait_accepted` did too. On a busy machine that took 2.9 to 3.7 ms a call in place of 0.11 to 0.16, so it is sliced.
The listener waits the same way, and is woken to see that it is cancelled. An exception in it ends the listening, for the same reason as above.
Letting go of its handle does not cancel it, since in Kotlin that would happen whenever the collector ran.
5,000 bundles of 1 KB reach a Python listener in 0.12 to 0.16 s, and `next_events` in 0.16 to 0.20 s (three runs, unoptimized build).

The generator marks records as dataclasses and declares no fields, so the wheel now has a small module of its own that gives them a `repr`. `Options` shows neither the store key nor the proxy.
