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
