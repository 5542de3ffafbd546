# restore-997: a leaver whose leaving is held up gets the orders of a member who joins meanwhile

See the review in [kept requests](../kept-requests.md#review).
