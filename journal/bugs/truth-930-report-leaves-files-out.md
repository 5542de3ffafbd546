# truth-930: a revocation's report left files out

See [words-for-doubt.md](../words-for-doubt.md).
