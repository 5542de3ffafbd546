# truth-931: a report dated a handover after the commit

See [words-for-doubt.md](../words-for-doubt.md).
