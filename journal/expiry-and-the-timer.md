# Expiry while a relay is frozen

## Problem

The first gate stopped releases 200 ms before an expiry and fenced on a 50 ms tick. A review against the kernel's documentation
found the hole: the dead-man timer guarded only the lease. A relay frozen for less than 9 s, with a bundle in a socket's queue or
between check and write, let it leave up to 9 s after it had expired. The device library drops such a bundle, but a hostile reader
does not.

## Options

1. State it as a limit. We had planned to, for fear that a timer at expiries would kill busy relays.
2. Never release anything with less than 9 s to live. Short validities, such as 10 s, would then be useless.
3. Set the timer to the earlier of the lease's deadline and the earliest expiry among bytes that may still be in a socket.

## Choice

The third, with the margin raised to 500 ms. Connections with something that expires within 9 s are asked about their kernel queue
on every tick, so the timer usually goes back within 50 ms. A relay dies only if it stalls for the bundle's whole remaining life, at
least 450 ms, at that very moment. A restart costs time; the alternative was a wrong answer.

The cost that remains: a hostile pair of devices can keep a nearly expired bundle in a stalled socket, and so turn any stall of half
a second into a restart of that relay.

## The time that it takes to die

The timer for a lease leaves a killed relay 900 ms to exit. The one for an expiry left only the clocks' doubt, about 100 ms. The
simulator drew an exit of 840 ms, and a bundle left 230 ms late. At first we stated that as a limit and stopped drawing such exits,
which hid a wrong answer instead of fixing it. Now one formula serves both deadlines and takes 900 ms off either, and the
simulator draws slow exits in every run again. The margin had to grow by as much, to 1.4 s, to keep the fence's half second. So a
bundle is of use only if it is valid for about 2 s more than it needs to arrive.

## After a cut-off, as of 0.5.0

For five minutes after an expiry has cost a device its link, its bundles end the full 4 s early. If that happens again, a bundle with less time left than the link needs waits for the lasting mail (`deliver/cutoffs.rs`).
