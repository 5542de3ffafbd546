# What a device assumes of its folder and its output

Four bugs came from believing the file system's first answer. Each has a scene under its id.

## A synced line is not yet a stored one (phone-920)

`recv --follow >>FILE` synced each batch and then confirmed it. After a log rotation the descriptor led to a deleted file, so reports were erased and their senders heard *delivered*.

| option | verdict |
| --- | --- |
| Fail once the file has no links | It misses the lines between the renaming and the deletion, which the compressor may not have read |
| Fail once the name leads elsewhere | Safe, but every rotation ends the follower |
| **Go on under the name** | Chosen. The name is checked before a batch, and again after its sync. If it has moved in between, the batch is written again. That costs two `lstat` calls a batch, and a repeated line in that race |

A file with no name at the start is either a parent's temporary file or a shell loop's rotated log. One that is open for appending is taken for the log, and ends the command. Any other counts as a pipe, and its reader confirms.
`copytruncate` loses what is written between the copy and the cut, and no writer can see that. `/dev/null` still erases, since whoever names it asks for that.

## Root's visit (phone-921)

SQLite gives its own files to the database's owner. Our locks, reserve, stamp, twin and side files stayed root's, with mode 0600. They are now all made by one call, which does the same.
Dropping to the owner's user for the whole command was the other option. It would not read an attachment that only root may, and would not help the library's users.
The call follows no link, and gives away no file that has a second name, so the owner cannot use it to take a file of root's.

## No size (phone-922)

ramfs answers `statvfs` with zeros. A disk of no size now has room until a write fails, as for the authority.

## A wipe's marker (phone-131)

The race that the bug's file left open had been closed by the marker `device.db.wiping`, except where no file could be made. A file that holds no records is now renamed to the marker, which needs no inode.

## No default for the store's key

| place for a default key | why not |
| --- | --- |
| A file in the folder | Whoever reads the store reads the key. Flash keeps its old blocks as it keeps the store's |
| Derived from the machine's id | It is no secret, and a backup or a standby would not open elsewhere |
| The platform's keystore | Android's needs the application's Java context, and a server has none. A key that is lost with a reinstall loses all mail, which must be the application's choice |

The web app always encrypts, since it owns its platform.
