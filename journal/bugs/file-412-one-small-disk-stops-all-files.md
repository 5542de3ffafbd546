# file-412: one small disk stopped everyone's files

**Found by** an independent reviewer of file-34's fix.

**How it showed.** Eight films for an offline phone filled one relay's 96 MiB. A ninth sender's photo then waited, though two zones had ample room. Before that fix it went.

**Cause.** A disk loses its say once it is short for everyone. Files now stop before that, so it kept its say.

**Fix.** A disk that has room for nobody's piece counts as short for files. It sends the device on if both others have more room.

**Test.** `test_one_small_disk_stops_all_files.py`.

**Review.** On real programs, after eight films and a crash of the relay with the small disk, two photos of 3 MiB were accepted and came.
