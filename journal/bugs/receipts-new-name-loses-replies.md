# A receiver's new name lost the replies that it held

**Found by** a tester (a model) of the clients.

**How it showed.** After a renaming with the same key and folder, `--taken-by` was confirmed and `--replies` never was.

**Cause.** Each saved reply is hashed with the node's id, which a new name changes.

**Fix.** The consumers' file names the id that the receiver first had, and its replies and other records stay under that.

**Test.** `cli/lost_receipts.rs`: `a_reply_outlasts_its_receivers_new_names`. I saw it fail without the fix.

**Cost.** A field in that file. If it is lost after a renaming, the replies go with it.
