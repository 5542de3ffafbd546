# platform-2: Python's waits held back signals, and its records printed as `Pending()`

Ended by [one `send`, a listener, and waits that take nothing](../bindings-send-and-listen.md).
