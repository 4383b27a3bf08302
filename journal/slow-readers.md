# Telling a slow reader of a silence

**The problem.** States travelled in line with batches, through up to five queues: the feed's 64 batches, HTTP/2's window of 2 MiB, the client,
a pipe, and its reader. With small batches that is thousands of events, so a slow reader went on believing `live` for as long as it took to read them.

| option | why not |
| --- | --- |
| each event says until when `live` holds | a reader that is 3.5 s behind a healthy source would be told `silent` |
| a second call for states | `behind` belongs to a subscription, so every client would have to merge two accounts of it |
| clients read ahead, and work out the state | the same rule three times, and a blocked runtime does not read ahead |
| **the node works it out, and the client says how far it has read** | chosen |

These were weighed on paper. The rule is in one place, the feed's queue: `silent` and `behind` go first, and `live` waits until what came before
it has been read. A call's own window keeps HTTP/2 from ever blocking a state. A reply says when its states held, on the client's clock, and a
client that finds that over 250 ms old asks again before it hands out anything. So a client that was frozen is right too.

Nothing can overtake in a pipe, so the command line gives it 0.1 s of work at a time. Always waiting for it to run dry would hang a script that
reads only after the command has ended, so a pipe that has never been read is filled, and so are the last 64 batches of a `--count`.

Ages already counted every queue but two: the time between a lane's reading of its clock and the batch's arrival in the feed, and the pipe. The first is
now counted. The second cannot be, so `json` says when each age held.
