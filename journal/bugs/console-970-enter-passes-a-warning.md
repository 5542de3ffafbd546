# console-970: Enter passed a warning

Fixed. See [the console](../console.md#warnings-that-enter-passed-and-pages-that-moved).
