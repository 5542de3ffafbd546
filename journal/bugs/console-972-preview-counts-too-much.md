# console-972: a preview counted what a release would not free

Fixed. See [the console](../console.md#warnings-that-enter-passed-and-pages-that-moved).
