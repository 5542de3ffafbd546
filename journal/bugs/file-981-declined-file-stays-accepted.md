# file-981: a declined file stayed accepted after a restore

Fixed. See [what the seeds found](../strict-checks.md#what-the-seeds-found).
