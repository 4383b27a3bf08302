# A recall confirmed commands that a hung subscriber had not read

**Found by** a tester (a model) of the clients, on real processes. The fix for [read-ahead](consumers-read-ahead-outlives-expiry.md) caused it.

**Cause.** The receiver ended a call whose unread batches had expired. A busy program subscribes again only at its next read, and a receiver with no subscriber confirms all that it has. A stop of the receiver's clock ends calls in the same way.

**Fix.** The receiver says in a reply that the call is over, and keeps it until the client closes it. It holds the reader's place for 2 s more, while the client returns.

**Test.** `cli/taken.rs`: `a_hung_subscriber_holds_receipts_back…`. I saw it fail without the fix.

**Cost.** A field in `SubscribeRequest` and one in `SubscribeReply`.
