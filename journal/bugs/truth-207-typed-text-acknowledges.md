# truth-207: a text that was typed into `send` acted as an acknowledgement

**Found by** an independent tester.

**Cause.** A text without options went past the guard in `Message::to_payload`.

**Fix.** Every text goes through it. Only the bytes of `--file` are sent as they are.

**Test.** `test_a_typed_text_stays_a_text`.

**Cost.** A script that wrote the message format by hand must use `--ack`, `--ask-ack`, `--reply-to` or `--file`.

**Review.** Only read.
