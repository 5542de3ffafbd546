# custody-1231: a resting heir is asked for old receipts, and holds up wake calls (open)

See [the review of heirs](../proofs-in-place-of-waits.md#review).
