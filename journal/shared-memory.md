# Local clients use shared memory

## The problem

A profile of 0.4.0 gave gRPC 32 µs of a receiver's cost for each 48,000 B batch in flights of 8, 107 in flights of 1, and 53 of a source's. One thread served all
clients, so 100 subscribers held 200 batches a second. The floor is one copy in, one copy out and one wake-up a flight: about 5 µs.

All figures are from 6 or 12 reserved cores of a busy Zen 5 virtual machine, optimised without LTO. Its speed changed by up to twice within the hour, so only
figures from one table compare.

## The design

| choice | instead of | why |
| --- | --- | --- |
| The ring carries gRPC's own messages | a layout of its own for batches, ties and leases | Ages, states, windows and consumers stay written once, and the old tests became the ring's. Protobuf is about 1 µs a batch |
| Each side writes only its own sealed memory | one region that both map | A client that may write can also punch holes, and a page fault on the lane's thread would wait for that. It costs the freeing of pages after a burst, so a ring is 1 MiB |
| A writer that finds the ring empty starts at its beginning | going round | A quiet subscriber touches one burst's pages, and they are in the cache |
| A Unix socket wakes the peer | an eventfd or a futex | A shared eventfd can be made to block by its other holder, and tokio cannot wait on a futex. A socket also shows a death. It is watched for reading only, or each read would wake the writer |
| The lane's thread polls the call, after all answers to one input | a write in each callback | One wake-up a flight, and no second version of the call |
| Only two calls get the lane's thread after an input | all | 100 copies of each batch would take the lane's whole core |
| A source reads rings on the service's one thread | the lane's, or several | The lane is a source's bottleneck, and the copy is not. "Not sent" also relies on no other call running between the reading of an offer and its hand-over |
| A receiver starts a thread for each three connections, up to four | tokio's work stealing | A receiver with one subscriber pays for nothing |

Not built: one read-only copy of each payload for all subscribers. Copying is a third of the service threads' time with 100 of them, so it would save that and about
100 MB. It needs slots that each slow reader pins, and the target held without it.

## What each part gains

One subscriber at 2,000 full batches a second, in three rounds. Runs differed by a fifth, so costs are over the same run's relay's, which was about 210 µs.

| | receiver | source | the source's memory, MB |
| --- | --- | --- | --- |
| gRPC, with one wake-up for each input | 0.70, 0.68, 0.68 | 1.81, 1.73, 1.72 | 127 to 153 |
| rings, written by the service's thread | 0.63, 0.65, 0.63 | 1.53, 1.60, 1.60 | 76 to 138 |
| rings, written by the lane | 0.58, 0.59, 0.60 | 1.56, 1.59, 1.64 | 75 to 87 |

So each step saves a receiver about 10 µs, and the ring saves a source about 35. At 20 batches a second a receiver has 31 MB with either transport.

`scenarios/bench/hundred-subscribers.toml`, at 2,000 a second on 12 cores:

| | p99.9, ms | the receiver's µs a batch |
| --- | --- | --- |
| gRPC on one thread, before any of this | 9,670 | 2,578 |
| gRPC on four | 1,811 | 2,783 |
| rings on one | 1,657 | 1,167 |
| rings on four | 44, 49, 46, 49; on a calmer host 24, 30 | 1,182 to 1,211; 907, 982 |
| rings on eight, on the calmer host | 26, 30 | 975, 1,011 |

With nothing behind it, the Rust client moves 3 to 4 times as many full batches by ring as by gRPC. Small ones gain nothing, as a reply already held many.

## Small batches

256 offers over flights that leave every 8 ms stopped a publisher at about 31,000 a second. The source now names a window of 50 ms of its declared rate. A fixed 4,096
would have let 40 s of batches queue on a stream of 100 a second. With that and shared generations, 100,000 commands a second had a p99.9 of 28, 21 and 21 ms.

| change, against the stand-in | before | after |
| --- | --- | --- |
| The publisher's task sleeps until its bundle is due, and not until the next small offer: Rust; Python | 589,000; 96,000 | 1,179,000; 135,000 |
| Replies reuse one buffer, where glibc mapped a new one for each: Python, 48 KB | 37,000 | 73,000 |
| Events are filled through the C API: Python, 100 B, subscribing; consuming | 140,000; 92,000 | 139,000; 127,000 |

These were built together, each touches its own row, and each is one run. Rows that nothing touched moved by up to 1.8 times between the two runs, so they are hints. For the first, the
stand-in's declared rate was also raised, since a slow stream has no bundles.

Python beside `nats-py` 2.16 on NATS 2.9.10, end to end with 100 B and a window of 4,000: 2.57, 2.52, 1.86, 1.58, 2.41, 2.38 and 1.79 times. With a window of 256 it was 1.71. So twice holds
in the median, and not in every run. Our rate was 75,000 to 157,000, of a ceiling of up to 267,000. The source's lane takes nearly 6 µs a batch there, and ten nodes and both clients shared 6 cores.
In Python's own time, `getpid` is 13%: each call checks four times that it has not been forked. A counter that `os.register_at_fork` moves would miss a fork in C, so it stays.

## What gained nothing

Both are in main's history under these subjects, each with its revert.

- *Write large records to a pipe several at a time.* `subscribe` into a pipe is the slowest interface for full batches. Fewer writes took it from 30,000 to 38,000 a second down to 20,000 to 21,000,
  since waiting for room is a sleep. `dd | dd` made 42,000 in that run, so the pipe is the limit.
- *Make a receipt's lists only when they are used.* The collector was a fifth of a Python publisher's profile. Four pairs of runs gave 145,000 to 157,000 before, and 151,000 to 162,000 after.

## Wrong guesses

- Sealed memory is a file, so `ulimit -f` killed a client that made one. An old test of torn output found that. Such a client now uses gRPC.
- We took the copies for most of a subscriber's cost. With 100 of them it is about 12 µs at the receiver and 15 at the client, of which the copies are 3 and 4. Wake-ups and their system calls are as much.

## The comparison

`compare run --climb` leaves out rates beyond two misses, as each such run only costs half a minute. Debian 12's NATS knows neither leaf compression nor a preferred leader, so the harness does without both there.

## The design in 0.5.0: when a client uses it

For today's rules, see [access](../docs/api.md#access).

A client that is given a node's folder publishes and subscribes through shared memory, which it gets at `ring.sock` in that folder. The messages, grants and
promises are gRPC's. Each side can only read the other's memory, so a stalled, killed or hostile client harms only its own call. A call takes as much memory as its largest burst, and 2 MiB at most.

The client uses gRPC if it is given `api.sock` itself, if the node is older than 0.5.0, or if either cannot make such memory: before Linux 5.1, or under a `ulimit -f` of 1 MiB or less.
