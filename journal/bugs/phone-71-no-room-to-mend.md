# phone-71: without room to mend a lost page, whole orders were given up

**Found by** a reviewer of the fix for [phone-2](phone-2-unreadable-item.md), which caused it.

**How it showed.** A page was lost while the disk had less than twice the store free. 16 of 300 orders came as `damaged` notices. With room again the store was mended, and the application's `confirm` erased them unseen.

**Cause.** After any failed mending, the store passed a lost page on as `damaged`. The inbox and the outbox take that for a record that is beyond help.

**Fix.** A lost page is `damaged` only once mending has shown that too much is lost. Without room it is `disk_full`, and the first call that finds room mends it, with no restart.

**Test.** `test_orders_with_a_whole_spare_are_not_given_up_on_a_tight_disk`.

**Cost.** The inbox waits at the lost page until there is room. Reading the spares in place was not built: `confirm` could not delete from that page anyway.
