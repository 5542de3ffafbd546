# console-971: the sheet of invites missed people

Fixed. See [the console](../console.md#warnings-that-enter-passed-and-pages-that-moved).
