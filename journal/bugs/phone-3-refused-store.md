# A store that was refused was rewritten, or aborted its host

**Found by** independent testers of the clients and of the libraries.

**How it showed.** Opening a store of a later format deleted its side file. Opening an encrypted one without the key aborted the process about once in 80 stores, `postern wipe` included.

**Cause.** The format and the key were checked after the table had been built, so its clean-up ran for a refused store too. That read ciphertext as a side file's place, and allocated the length that it found there.

**Fix.** Both checks now come first, in a transaction that only reads, and a refused store's log is not moved into its file. Another program's database is refused too. A length is checked against the file before anything is allocated. The bindings were built to abort on a panic. They now have a profile that unwinds, and a panic on the device's thread becomes the error `damaged`.

**Tests.** `damage::a_store_that_is_refused_is_not_touched` and `a_length_from_the_disk_is_not_believed`.

**Cost.** `crates/ffi/build --release` no longer shares its build with the programs.
