# phone-58: in Kotlin, a call after `close` threw `IllegalStateException`

**Found by** a reading of the generated code.

**Cause.** The binding's generator answers such a call itself, and has no setting for that. An application that catches `PosternException` would crash.

**Fix.** `crates/ffi/build` rewrites that line to throw `closed`, and lets `shutDown` do nothing after `close`.

**Test.** `closeAndWipe` in `crates/ffi/tests/BadDays.kt`, which also fails if a later generator words the line differently.

**Cost.** A program that catches `IllegalStateException` there has to catch `PosternException`.
