# file-910: an order came after a leaving and a return, but its sender had dropped the file

See [the ends of files](../ends-of-files.md#a-given-up-orders-file-file-910).
