# custody-54: a wipe spared six small tables

**Found by** reading, while looking for a free letter for a table.

**How it showed.** `Device::wipe` deleted the keys from `0` on, and newer tables have letters that sort before that. They hold times, and ids of bundles and grants. `Client::wipe` also removes the store's file, so only a store of the application's own kept them.

**Fix.** It deletes from the lowest key.

**Test.** `deleting_all_spares_no_table`.
