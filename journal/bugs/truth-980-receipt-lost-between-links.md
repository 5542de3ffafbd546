# truth-980: a receipt was lost between two links

Fixed. See [what the seeds found](../strict-checks.md#what-the-seeds-found).
