# phone-1602: a phone that takes its link for slow dials dead relays first

**Open.** **Found by** the simulator's seed 400046879 at `19a01462c`. Rank 2. It costs only time.

**How it shows.** Every machine rebooted several times within seconds, and the phone's own zone had lost its relay and that relay's successor. Once the others were up, the phone dialled those two dead addresses in turn, 5 s apart. After 19 s, when the check ended the run, it had yet to dial either of the two custodians that could serve it.

**Cause,** from the trace and by reading, since the phone's state was not printed. Its dial to an authority node spanned a reboot, so both the connect and the handshake took over 0.9 s. `Search` then takes the link for slow, though the node answered the next request in under 50 ms. On a slow link dials go one at a time, to the address with the fewest failures, counted in pairs. The living custodians had failed during the reboots, and the dead successor never had.

**Not built.** A prompt answer to any request could show a quick link, as a prompt refusal does in `Search::end`. And custodians could take strict turns on a slow link, whatever failed before.

**Test.** None.
