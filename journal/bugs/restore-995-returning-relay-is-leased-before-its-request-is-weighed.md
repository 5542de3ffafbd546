# restore-995: a relay that comes back to an open reign gets its lease before the request that it keeps holds anything

See the review in [kept requests](../kept-requests.md#review).
