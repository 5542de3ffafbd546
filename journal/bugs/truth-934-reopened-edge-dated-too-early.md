# truth-934: a report dated a handover on a reopened edge too early

See the review in [words-for-doubt.md](../words-for-doubt.md).
