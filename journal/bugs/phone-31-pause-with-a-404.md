# phone-31: `Retry-After` was ignored on a 404 or 410

**Found by** a reading of the code, and then shown on the real programs.

**How it showed.** A webhook answered 404 with `Retry-After: 3600`, and was called again within 20 s.

**Cause.** The status was matched first, and the failure that it stood for had no place for a pause.

**Fix.** It has one, and is still counted as an unknown token.

**Test.** The scene `test_a_pause_that_comes_with_a_404_is_kept`.
