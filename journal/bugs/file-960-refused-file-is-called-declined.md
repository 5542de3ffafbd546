# file-960: after the relays had restarted, a file that was too large for a gateway stayed *queued*

**Found when** a scene of file-511 came to stop its whole network for the upgrade. Release 0.6.0 has it too.

**How it showed.** The relays held 28 MiB of a film of 36, and restarted. The gateway reported the file as `over_limit`. Its sender saw *queued* until the gateway's consumer had confirmed that event.

**Cause.** Relays that have restarted do not vouch that the last piece was never handed over, so the sender waits for the recipient's receipt. A gateway signed only once its consumer had confirmed, since a receipt frees the slip from which a standby learns of the end.

**Fix.** The gateway at once declines all but the last piece. That tells the sender, and frees no slip.

**Tests.** `test_its_sender_hears_of_the_refusal_though_the_relays_have_restarted`, and `a_refused_file_that_custodians_cannot_vouch_for_is_not_called_declined`.
