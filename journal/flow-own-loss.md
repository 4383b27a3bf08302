# Loss that is the path's own

This follows [a link's rate](flow-link-rate.md). It mends [a loss of batches](bugs/flow-heavier-loss-on-a-long-trunk.md) on a long trunk that loses nearly half of its datagrams in runs.

## How we measured

Those scenarios fail on a few seeds in a hundred, which is too few to compare builds by. But a batch is owed if it was acknowledged 7 s before the cut. So we took the cut out, ended the load at 16 s,
and read the slowest of the batches from the first 9 s. That figure moves on every seed, and 96 seeds take 10 s. It showed at once that the whole distribution had shifted, and not only its tail.

Each row adds to the one above, unless it says otherwise. The columns are the median and the 90th percentile of that slowest batch in seconds, and the seeds of 96 in which it took over 7 s.

| build | 42% in runs of 9 | 48% in runs of 30 |
| --- | --- | --- |
| 0.6.0 | 4.7, 6.1, 1 | 5.5, 8.4, 19 |
| one flow control, as first landed | 6.4, 9.1, 32 | 7.0, 10.8, 48 |
| the same with no trials at all, as an experiment | 4.8, 6.7, 5 | 6.1, 10.5, 28 |
| as first landed, but no trial if any report of delivery reached the mean rate of sending | 5.9, 8.3, 25 | 6.5, 9.9, 34 |
| and copies are marked, take turns for a round trip, and explain late acknowledgements | 4.5, 6.5, 6 | 5.5, 7.8, 17 |
| and trials need steady delivery, in place of the rule on reports | 4.4, 5.5, 0 | 5.0, 6.2, 5 |
| and more copies, pings that back off gradually, and spans of at most 100 ms | 4.4, 5.5, 0 | 4.7, 5.7, 3 |

With no declared capacity on any link, the first scenario went from 4.3, 6.2 and 2 of 48 to 4.0, 4.5 and none of 96. On 0.6.0 it gave 3.5, 4.3 and none of 48.

## Trials of loss

A policer shows only as loss, so the link tested heavy loss by sending less than had arrived. It guarded that with a count of the runs that the losses came in. We printed every trial of eight slow seeds.

- Some began on 0.13 s of evidence, and cut the rate 80 to 300 times: 118 datagrams lost and 8 arrived, in what QUIC reported as 19 runs and the wire had as about two.
- At 3 kB/s a trial saw six datagrams in 2 s. If five arrived, the path was convicted. It then took over 20 s to grow back, since each step waited 2 s.
- A link that had been convicted once went back to that rate when a later trial acquitted it.
- A convicted rate fell whenever a report of 100 ms read low, and never rose for one that read high. Under stalls and declared loss, that took 1,400 kB/s to 272.

No threshold on counts mends this. Runs are counted in datagrams, so on a quiet link they last for seconds, and a slower link makes them last longer still.

**The rule now is that a full path delivers steadily.** Its limit sets the pace of what arrives, whatever is sent. The far end measures delivery in spans of 32 kB, within 15 to 100 ms,
and says whether the last eight lie within a factor of 1.5. Runs of loss make spans unlike, and so does a sender that is idle in between. Where the runs are so short that they even out, loss is as good as independent, and a trial's verdict is then
reliable after 50 datagrams. So the test calibrates itself, and it replaced the counts of runs, the state `Suspect`, the trimming of a convicted rate, and the rules that let spacing overrule a trial. Whatever is in doubt now frees the link.

| other ways | why not |
| --- | --- |
| Acquit if the best report of delivery reaches the mean rate of sending | Built, and in the table. The reports are lost in the same runs, so the best of a bad epoch is low too. |
| Spans of 32 kB with no bound on their time | Built. A client that sent 20 kB/s was steady over spans of 1.5 s, since QUIC resends all that is lost. A link test found it. |
| Make a trial a short pulse, and judge it afterwards | Runs of 30 need about 190 datagrams, which is 2 s at the trial's rate. That is most of the harm. |
| Probe upward with padding, and see whether delivery rises | It floods a path that is really full, costs bytes on metered links, and tells 42% from 71% less surely than 42% from none. |
| Time only the gaps that follow a loss, which a token bucket cannot shorten | It would tell policers apart with no trial. But the thread that times arrivals does not know of losses, and a shared line would still need trials. |

The price is that loss alone no longer takes a link below about 200 kbit/s, and that bursts which overflow a policer while their mean fits it are not paced. A slower policer that is overloaded twice or more shows in the spacing.

## Copies

A long link that loses much sends copies of its packets in idle room. Three things were wrong with them.

- **They passed for a queue.** A packet that only its copy brings is acknowledged up to a quarter of a round trip late. In one trace 56 ms of that took the window from 2.4 MB to 28 kB, which also ended the copying.
  As in Karn's rule, the time that copies were spread over is now taken off the round trip of a packet that may have been copied.
- **They passed for reordering.** The far end learnt to hold packets for 230 to 530 ms at every gap, which delayed all streams and the finding of real losses. From format 7 a copy carries a mark in its connection id, and teaches nothing.
- **They were dropped when they were most needed.** To limit that reordering, a copy lapsed an eighth of a round trip after it was due. Answers come in clumps of 100 kB after any stall, and a clump got about one copy.
  Marked copies take turns for a whole round trip, after which QUIC resends anyway.

A heartbeat on a link with no feed still waited 3 to 5 s at times. The mean run had read as 9 where it was 30, because each slot and QUIC see only their own part of a run. The link now keeps the longest mean of a spell, and sends six copies for each datagram of it, where it sent four.

The short last hop stood still for 2 to 3 s. It sent 64 pings into a silence, and then one a second. But a run on the way back ends only as acknowledgements are sent, so 64 pings fail in about two silences of five. They now grow twice as far apart with each 64.

## What is left

The slowest seeds are those whose first request is lost before either end has seen the loss, which costs two round trips. Those batches are early, and have the time.

In the two fades of a wide trunk, the slowest batches of the worst seeds belong to the onset of the 40% loss, and not to the fade. In the one that we traced, a single round whose acknowledgements were lost read 19 ms late, and that cut the window from 67 MB to 13 kB.
Taking a quarter of a round trip off every sample under heavy loss, copied or not, took the worst of `short-queue-after-a-long-spell-of-loss` from 8.6 to 7.4 s on 192 seeds. It left `fade-of-a-wide-trunk-at-150-ms` at 6.4 s, where the aim is 6. It has not had all the sweeps, so it is not in the code.
