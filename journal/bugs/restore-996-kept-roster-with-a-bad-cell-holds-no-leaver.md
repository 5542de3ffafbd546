# restore-996: a kept roster that would be refused holds nobody, not even those who have surely left

See the review in [kept requests](../kept-requests.md#review).
