# A closed subscriber undid `consumers delete`

**Found by** [an outside check](../outside-checks.md): after a flush that had failed, 39 of 224 deletions did not hold.

**Cause.** A library has a task for each receiver, which sends acknowledgements, and retries every 250 ms. Closing gave that task one more thing to send, which it did after its pause, and so after the flush had failed. A receiver that had just restarted saw no holder, and let the operator delete the name. The acknowledgement then made it anew. We first suspected the shelf, which is sound.

**Fix.** Each side covers what the other cannot.

- Once its subscriber is gone, a task neither retries nor repeats, and a flush ends the tasks. That cannot call back a request which is on its way, or mend an older library.
- A receiver remembers the last 1,024 names that it has deleted. It refuses an acknowledgement that would make one anew, from the last holder or from any run that is older than the deletion. It forgets them when it restarts.

| option | why not |
| --- | --- |
| Save the deleted names. | Each save would rewrite them, which the shelf is there to avoid. No request outlives a receiver's restart. |
| Refuse only what says that its run has ended. | A request that was made just before the end does not say so. |
| End the run whose name was deleted. | It may be alive behind a cut, and its commands matter more. It brings the name back if it subscribes there. |

**Cost.** A fallback at which a live consumer was deleted keeps no position for that run, until the run reads there or the fallback restarts.

**Tests.** In `cli/holders.rs`, `a_closed_subscriber_whose_flush_failed_does_not_undo_a_deletion` and the two after it.
