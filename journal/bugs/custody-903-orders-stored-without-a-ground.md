# custody-903: an order or a header that a relay on 0.6.0 has stored or copied has no ground

**Open,** until such mail has expired. See the review in [stored grounds](../stored-grounds.md#review). Found by reading, and it has no test.
