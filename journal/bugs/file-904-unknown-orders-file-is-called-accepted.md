# file-904: a file is called *accepted* though its order will not come

See the review in [the ends of files](../ends-of-files.md#review).

**Test.** `a_file_is_not_called_accepted_while_its_order_is_unknown`.
