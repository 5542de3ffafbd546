# restore-998: relays keep long requests for a key that they know to be revoked

See the review in [kept requests](../kept-requests.md#review).
