# A stopped clock made an old command look young

**How it showed.** A keeper's machine was paused with its clock for 7 s, and the source restarted meanwhile. A command that was 6 s old and valid for 2 s then arrived
with an age of 0.2 ms. In another run a source stopped while all its keepers restarted, and a receiver that started later gave ages 1.7 s too low.

**Cause.** An age is the greater of two bounds, by the current ties and by those just before the batch, so that one stopped clock cannot lower both. But ties by
a keeper's clock, which stands in for an ended run's, went into the same list as the writer's own. When the keeper had lost time they sorted before the batch, and
pushed the true ones out. Both bounds then rested on the stopped clock. The same ties could make a dead source look live.

A source finds its own stops by comparing two stamps of one keeper's run. With no run in common it found none, and said so. It also polled only for a
receiver's nonce, so a stop before the first nonce went unseen. That twin was found by reading.

**Fix.** Stand-ins' ties are kept apart, and are only ever the current ones. A stand-in whose clock has provably lost time against the receiver's is dropped. Liveness uses both bounds.
A source polls when it starts to write, when a keeper's link comes up, and every 10 s. It takes every keeper's stamp, and not only the first majority's. A time that no
run spans is listed as a stop of unbounded length, which receivers of every release with format 3 turn into an unknown age.

**Cost.** If all of a stream's keepers restart together, a receiver that starts later has no age for the batches from before. Receivers that kept running do. Three small messages in 10 s.

**A first poll that nobody answers** left the clock unwatched for up to 10 s, while batches were taken, and a stop there made ages too low. A source now counts from the start of its first epoch,
so that time is listed as unwatched. Before its epoch it takes no batch, since a `Publish` call opens only once a majority has confirmed the writer.

**Left.** A stop between a new writer's first poll and any keeper's reading it, if a call was opened and a batch made in that time. That needs the poll to be overtaken on every keeper's link.
Counting from the poll's answer would close it, but a batch that waited out a blackout has an earlier reading too, and would lose its age.

**Wrong guesses.** Never letting a stand-in's tie be tighter than the last would have kept one slow nonce in every later age. A poll every 2 s broke the test of a sparse stream's cost.

**Tests.** `order/tests/delivery/stopped_clocks.rs`. All but the test of tight ages across restarts fail without the fix.
