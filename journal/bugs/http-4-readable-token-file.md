# http-4: the gateway took a token file that every user could read

**Found by** a reviewer of loosened tests.

**How it showed.** With the usual umask, any local user could read and send the device's mail. The gateway only warned.

**Cause.** The refusal had been turned into a warning, for the sake of mounted secrets.

**Fix.** It refuses again, as the admin API does.

**Test.** `it_refuses_a_token_file_that_every_user_can_read`.

**Cost.** Whoever mounts the file as a secret must set its mode and owner. The changelog has that step.

**Review.** Only read. A mounted secret that others can read, which 0.5.0 took, now needs an upgrade step.
