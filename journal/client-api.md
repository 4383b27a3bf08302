# The client API

## Many offers or events in one message

The API began with one gRPC message for each offer, outcome and event. Timing each interface showed that Python was far behind
the rest, and could not publish a source's 2,000 batches of 48 KB a second. Its rate hardly changed with the size, so the cost was
for each message: grpcio hands every one between threads.

Messages now carry whatever is ready, up to a bound, and never wait for more. These are batches a second, each the worst of three, on a
shared 32-core Zen 5 with a load average of 40 to 60. The two versions ran at different times, so only the size of the change counts.

| Python | 100 B | 4 KB | 48 KB |
| --- | --- | --- | --- |
| publish, one in a message (2d6b639) | 3,320 | 2,439 | 1,770 |
| publish, bundled (2c26386) | 33,409 | 15,727 | 4,375 |
| subscribe, one in a message | 10,163 | 8,598 | 6,569 |
| subscribe, bundled | 67,359 | 60,335 | 12,926 |

Two gaps remained in subscribing. `rankcast subscribe` moved 16,900 batches of 48 KB a second, against the Rust client's 81,000, because a pipe
holds one such batch and its ends took turns. A reader that has shown itself quick now gets a pipe of 1 MB, which gave 23,500 to 49,600. A slow
one does not, as whatever lies in a pipe goes on ageing. And the embedded receiver stopped at 97,000 whatever the size: its reader naps for a millisecond in
a burst, and has credit for 64 batches. It now skips naps while they hold a stream back.

## Age up to the moment of reading

A receiver bounds a batch's age when it hands the batch over. A stalled client can then leave it in the service's queue and the
HTTP/2 window for minutes, and would read it as fresh. Wall clocks may step, so they cannot measure that wait.

The node could offer its clock in a separate call, but a reconnection between that call and the events would pair two different
clocks. So the client sends its own monotonic clock up the same call, and the node stamps each age with the least that this clock can
then show. The client adds the time since. A delayed reading only makes ages larger.

## One call for each publisher

A restarted publisher asks for its last committed number and goes on from there. If offers of its previous run were still in a
socket, one could commit after that answer, and the new run's batch with the same number would pass for a retry. So opening a call
ends the publisher's earlier one before the question is asked, and the source answers only after what it has queued.

A paused source may read a client's abandoned call after its live one, and so end the live one. Each run therefore sends a random
`instance`. A call ended by its own instance is retried, and one ended by another is an error.

## A busy source is not a lost one

The first publisher moved to the next source after 3 s without an outcome. With two publishers on a stream of 20 batches a second,
the second waited longer than that behind the first's window, dropped a healthy connection, and started the clock toward giving up.
Loss is now judged by HTTP/2 pings, which a busy source still answers, and a source without keepers says so itself within 2 s. The
timer stays, at 30 s, for a source that hangs.

## Publishing through a real source

The stand-in hid the worst gap. Through a real source, a publisher that awaits each acknowledgement got 329 batches a second at every size and through
every interface, because a flight of one waited 3 ms for company that could not come. It now leaves at once if no commit is under way,
and such a publisher gets 440 to 660. One run of three had 108 to 199 in some cells, which we did not trace.

In a stream, small batches stop at 20,000 to 30,000 a second whatever the interface. The limit is behind it: the source's encoder and the relay take 31 and 68 µs for a batch of 100 B.

`rankcast publish` took 48 KB batches from a pipe at a third of the Rust client's rate. Widening the pipe took it from 32,600 and 32,400 to 57,000 and 41,700.

## The design in 0.5.0: a subscriber's corner cases

For today's rules, see [subscribing](../docs/api.md#subscribing).

- **Age** includes any wait in buffers, up to the moment that the client returns the batch. It rests on [unslewed clocks](../docs/delivery.md).
  A client's and its node's must drift apart by less than 200 parts in a million. If either is found to have stood still, the subscriber reports `silent`,
  and reads what was in its buffer again.
- **A line too slow for a burst** holds states up too, so the subscriber reports `silent`. It still hands out each batch that has crossed, and opens a second connection to work out their ages.
- **A lost receiver** is noticed at once if it ends, and after 3 s without a byte if it is paused or cut off. The subscriber reports `silent`,
  then resumes at whichever listed receiver answers.
- **A receiver that is cut off from the mesh** still answers. So a stream that is silent, and has brought nothing for 5 s, tries the next listed receiver, and so on in turn.
  Streams that are heard stay where they are.
- **A receiver that turns a subscriber away** may only have missed a topology, so the next is tried. It is an error once all have in a row, or for a new subscriber, all that answer.
- **A receiver that has 256 subscriptions** to a stream counts as lost, until one ends.
- **A subscription that starts during an outage** is told `silent` within 3.5 s, before its `begin`.
- **A stream that is deleted**, renamed or no longer taken by the receiver is `silent`, with a warning in the client's log, until it is back. The others go on.
  A subscriber with only that stream gets an error. So does a new one that starts it at `oldest` or `now`, or none of whose streams is taken.
- **States go first.** A reader is told how a stream stands for it now, at most 250 ms late, however many batches it has yet to read.
  It is `behind` once its next batch has waited a second for it, or the source has been quiet for about 2 s, and `live` only after it has read what came before.
  While you are busy with a batch, `next_notice` in Rust, or `poll_notice` on a feed, waits for states alone.
- **Your own gRPC client** gets the same by setting `window_bytes`, as [the protocol](../crates/client/proto/rankcast.proto)
  describes. Without it, states wait behind whatever fills the client's HTTP/2 window.
- **A stalled subscriber** holds 64 batches of each stream and a window of 2 MiB, and slows nobody else. If it
  stalls for longer than the retention time, it gets a gap.

## Each interface's speed

`scripts/time-interfaces.sh 37 1500 49152`, on 6 virtual Zen 5 cores of a busy host, built without LTO. Each rate is the worst of three runs, and
another such run gave down to half. A stand-in is behind each interface, so these are its own limits and not a mesh's. With small batches, the stand-in is the limit near 850,000.

| batches a second | 37 B | 1,500 B | 49,152 B |
| --- | --- | --- | --- |
| subscribe: embedded | 896,000 | 820,000 | 1,417,000 |
| Rust | 811,000 | 669,000 | 277,000 |
| Python | 304,000 | 276,000 | 87,000 |
| plain gRPC | 838,000 | 861,000 | 78,000 |
| command line, into a pipe | 569,000 | 396,000 | 17,000 |
| consume: Rust | 869,000 | 815,000 | 306,000 |
| Python | 232,000 | 218,000 | 90,000 |
| plain gRPC | 279,000 | 432,000 | 32,000 |
| `--out`, into memory | 18,000 | 20,000 | 15,000 |
| `--exec` | 660 | 570 | 540 |
| publish: Rust | 1,033,000 | 1,030,000 | 297,000 |
| Python | 267,000 | 197,000 | 108,000 |
| plain gRPC | 1,474,000 | 1,136,000 | 74,000 |
| command line | 483,000 | 388,000 | 64,000 |

From publishing to delivery, on the idle mesh of `rankcast init`, with the keepers' folders in memory:

| ms: p50, p99 | 37 B | 1,500 B | 49,152 B |
| --- | --- | --- | --- |
| Rust to embedded | 0.6, 8.5 | 0.6, 1.0 | 1.0, 1.4 |
| Rust to Rust | 0.6, 0.9 | 0.6, 1.0 | 0.9, 1.2 |
| command to command | 0.8, 1.1 | 0.8, 1.1 | 1.0, 1.4 |
