# file-10: a file arrived cut short, or with its wrapping, as *delivered*

**Found by** an independent tester of devices in the field.

**How it showed.** An export was written anew while `send --attach` copied it, and the recipient got a part under a hash that fitted. Through the gateway, `curl -F` or gzip put the wrapping into the file.

**Cause.** The hash is made of whatever is read. The library took any end of the file for its end, and the gateway read no header.

**Fix.** `SteadyFile` fails in place of its end if the length or a time of change has moved. `send --file` and spreadsheets had the same fault, and read through it too. A file that is replaced by a rename is read whole, in its old version.
The gateway answers 415 to a form, to any content or transfer coding, and to a range.

**Not chosen.** Copying again would catch the writer halfway, and so would letting a file grow. Unwrapping a form must guess which part is meant.

**Tests.** `test_rewritten_file_is_sent_cut_short.py`, `test_form_upload_garbles_the_file.py`, and those in `crates/net/src/steady.rs`.

**Cost.** A log that grows while it is attached is refused: attach a copy. Nothing can tell a finished file from one whose writer pauses for the whole copy.
