# file-781: a `file` line from 0.5.0 comes again only with its `--save` (open, and beyond a fix)

**Found by** the author of [file-514](file-514-plain-recv-hides-a-file-line.md)'s fix, which remembers folders only from 0.6.0 on.

**Wrong guess.** It was listed for any line that `recv` had numbered under 0.5.0. That `recv` numbers no `file` line, and forgets the file once the pipe has taken the line, as its manual said.

**How it shows.** The gateway of 0.5.0 numbers a file's end, and is stopped before that is confirmed. `recv --save` of 0.5.0 then saves the file, and its reader does not confirm either. After the upgrade, `recv` without that folder leaves the line out. The file is in the folder, and its bundle's line names it.

**Why no fix exists.** A `file` line is the file's path. 0.5.0 stored nothing of its folder, so the store is the same whichever that was, and any path that this release printed could be false. To stop at that number would stop a reader who has taken the file away, since the store is the same then too.

**Tests.** `test_file_line_from_the_last_release.py`. Its second scene is expected to fail.
