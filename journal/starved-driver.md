# Three failures of `chaos` with a starved driver

## The problem

[One overloaded run](independent-check-0.5.md#a-chaos-run-that-failed) had a bundle that was called expired 4.28 s early, 13 that reached their application after their expiry, and a phone that never settled. Its history was gone.

## How they were found again

All runs had its seed, 47623240. In the last three, 30% of the bundles were valid for 2 to 30 s, and the 68 threads that play phones shared one core for over two minutes. The last two had a busy loop on that core too.

| run | driver's worst lag | early expiry | deliveries after expiry | unsettled phones |
| --- | --- | --- | --- | --- |
| Ten minutes at `0b25a8f8`, not starved | Not noted | 0 | 0 | 0 |
| Three minutes at `0b25a8f8`, starved | 115 s | 1, by 6.0 s | 15 | 0 |
| The same with `dated` lines, and the first try at the second failure | 95 s | 0 | 23 | 1 |
| The same with all that follows | 106 s | 0 | 7, each within a slow turn. Both checkers pass | 0 |

Each failure had the picture of the lost run, down to the sender that heard *unknown*. That the lost run had the same causes is an inference from that.

## The early expiry

The first guess was that load had widened a relay's late bound. It cannot: the gate ends nothing before its *early* bound plus 4 s. Against the expiry in the envelope, no notice came more than 3.85 s early in the first two runs.

The sender had been restored, and had queued the bundle without the time. The library distrusts one slow Welcome, but takes the second however slow. This one left its count 7.14 s behind, so a validity of 26 s was signed as 18.9 s.
The notice came a second *after* the signed expiry. The driver had recorded the expiry that was asked for. Even unstarved, phones learnt the time 0.10 to 1.10 s behind, which with 3.85 s is enough for 4.28.

| option | verdict |
| --- | --- |
| Date by the late bound, or the middle | If it was the question that waited, that lengthens a validity and breaks P3 |
| Wait for a prompt answer | A phone whose round trips all take over 2 s would never send |
| Ask again after each slow answer | More Hellos just when relays are overloaded, and no bound on the error |
| **Keep the early date, and mark it unsure** | Chosen. No phone can know the time better than its best round trip. But its recipient was told *expired* of a bundle that may be valid, and now hears *unknown*, as after two reboots |

The mark rounds the expiry down by up to a second more. A bundle that is dated as it is queued is not marked, since `send` returns its true expiry. In the second run 12% of those were over 2 s short, and the worst 24 s.

The driver now writes a `dated` line, as the simulator has always corrected its history. It takes the library's date only as far as the last Welcome's age, which the driver measures itself, and that second explain it. The 4 s are as they were.

A second reader found that one `dated` line also let a bundle follow its own notice, which the promise allows only if two copies have dated it. That now takes two lines.
Neither checker asks that an early notice says *unknown*, so only the device's own test holds it to the mark.

## The late deliveries

The checker was wrong. P3 is about the handover: bytes that have left the relay still arrive, and what is collected stays in the inbox. In the second run at least 6,858 parcels were read from the socket after their expiry, and none had arrived after it.
The library dropped all but 15. It drops only what has surely expired, since an error there loses an accepted bundle. The second checker gave every application 2 s, and these had no CPU for up to 24 s.

The first try recorded when a frame was taken from the socket. That left 23 failures, as the thread also lost its core for 5 to 10 s between that read and the application's.
Now a delivery says since when its turn's frames had waited, if that is over a second, and is judged at that time. A prompt device is judged as before, and so is every handover.

## The phone that never settled

We had taken it for the stall that `0b25a8f8` mended, but it came again. Its sender had got a bundle out, and was rolled back before the file's pieces were accepted. Nobody has that file, and its recipient rightly shows it as coming until it expires.
The driver waited for it. Now a rollback names the unaccepted files that it takes away, and only those are not awaited. Shares on separate machines do not pass that on.
Without this, `a_file_that_its_restored_sender_has_forgotten_is_not_waited_for` fails with the very words of the lost run.
