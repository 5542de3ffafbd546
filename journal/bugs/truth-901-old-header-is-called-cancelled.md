# truth-901: after the upgrade, a former lead's half-sent order is called *cancelled*

See the review in [stored grounds](../stored-grounds.md#review).
