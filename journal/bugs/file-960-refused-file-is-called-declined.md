# file-960: after the relays have restarted, a file that is too large for a gateway stays *queued*, and then ends as `declined`

**Open.** Found when a scene of file-511 came to stop its whole network for the upgrade. Release 0.6.0 has it too.

**How it showed.** The relays held 28 MiB of a film of 36, and restarted, together or in turn. The gateway then started, and reported the file as `over_limit`. Its sender saw *queued* for 150 s, as long as we watched.
Once the gateway's consumer had confirmed that event, the sender saw `declined`. Without the restart it hears `over_limit` at once.

**Cause,** by reading. Relays that have restarted do not vouch that the last piece was never handed over. So `take_fate` (`crates/device-core/src/outbox/files/inquiry.rs`) waits for the recipient's receipt, and forgets why it had stopped the file.

**Half fixed.** The sender keeps the reason, and says `over_limit` on that receipt: `a_refused_file_that_custodians_cannot_vouch_for_is_not_called_declined`. It still waits for it. To end the file at once would take a proof: a restored sender can be refused by one small disk while the other two have delivered its original's file.

**Test.** `test_its_sender_hears_of_the_refusal_though_the_relays_have_restarted`.
