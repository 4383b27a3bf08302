# The whole grid on one machine

**Problem.** With 1,085 processes on 32 cores, only 1 batch a second from each source kept up. At 3 the slowest batch took 27 s, the idle
grid used 11 cores, and it took 20 s to get ready. That was with a phase for each source. All six now fire together again.

```sh
rankcast lab run --sources 6 --relays 160 --receivers 900 --rate R --duration 15 --loss 0.01 --liars 1 --liar-rank 4 --taint 0.4
```

## Causes

They were found with `perf`, with `strace` on one relay and one receiver, and by counting messages by kind in a patched build.

| cause | how it showed | change |
| --- | --- | --- |
| A receiver kept 128 batches of each stream, whatever their age. | Page faults under the decoder were 8 to 12% of all CPU. | It keeps them for 1 s. |
| A near link with one slow answer counted as far for 10 s, so nonces wandered round the mesh. | In the simulator, after 2.5 s of jitter, a quarter of the subscriptions stayed silent until 13 s. | Only repairs leave a slow link. All were then live by 6 s. |
| The kernel shares a busy machine equally, so a relay with 30 links got what one receiver did. | The worst receiver's median was 8 s, and 0.2 s with receivers at niceness 10. | The lab lowers receivers where they outnumber the cores. |
| A slow receiver lost its session, and got a handshake and six plans. | 360 to 850 lost sessions in a run, once receivers ran lower. | Rounds of asking are longest towards a receiver, and just after a start. |
| Frames overtook their plan, and each request for it queued another 16 KB behind the first. | 55,000 copies, where a round is 12,600. | A plan that is on its way is not sent again, nor one that equals the last. |
| Every relay of a slow mesh reported being starved, and then fed again. | Up to 55,000 copies of reports a second. | It says so only when a neighbour charges it. |
| Every loose tie was tried again within a second. | About five nonces for each of 5,400 ties. | Retries are spread by the mesh's size. |
| Each heartbeat woke a receiver twice, and a sparse stream got up to two a second. | 24 of a receiver's 75 wake-ups a second. | They share a relay's beat, and come once a second. |

## Results

At 7cc7091 on a quiet 32-core AMD EPYC (Zen 3) virtual machine. Each run was on a machine that had run the grid before. The lab's recorders then ran at
the receivers' priority. They no longer do, since their times are what the checker judges, and the row marked so is without that.

| R | cores in use, once steady | the worst receiver's median | steady p99 | the slowest batch |
| --- | --- | --- | --- | --- |
| idle | 5 to 6 | | | |
| 1 | 11 | 227 ms | 0.26 s | 0.56 s |
| 2 | 17 | 187, 183, 185 ms | 0.27 s | 1.6, 2.0, 1.7 s |
| 3 | 20 to 23 | 176, 175, 224 ms | 0.25 s | 3.6, 4.3, 7.0 s |
| 3, recorders at their own priority | 20 to 22 | 189, 178, 181 ms | 0.25 s | 6.5, 6.6, 6.5 s |
| 3, with no liar | 22 | 170 ms | 0.26 s | 0.94 s |
| 4 | all | 6.8 s | never steady | 14.4 s |

So the machine holds 3 and not 4, and is ready after 8 to 11 s. The steady delay is the time that 32 cores need for 5,400 deliveries that fall due
at once. On Zen 5, at 4cc6ce7, the slowest batches of two runs at 3 took 2.9 and 1.5 s.

The slowest batches come in the seconds after the liar's first lie. About 400 receivers then audit, prove and inquire at once, and six plans flood,
on the third of the machine that is free. Plans and evidence go over QUIC, whose window is at its smallest between busy hosts, while frames do not wait.

**The first run on a new virtual machine does not keep up.** Its host supplies each page on first use, and the grid touches about 12 GB. System time is
then 16 cores for some seconds, and the slowest batch took 25, 19, 19 and 20 s in four such runs. Two of them failed `lab check`. In the one whose
verdict was kept, every batch came, but 2 of 5,400 subscriptions still said `live` over 5 s after a batch that they lacked. The protocol's own bound is 4.5 s,
so those receivers were probably kept off the cores, which their lower priority makes likelier. That was not confirmed. A fifth, with niceness 19 on a slower host, took 46 s and failed too.

**With leases.** Since 9299d1a a subscriber ends `live` by itself. No run since has broken that rule, or any other: ten at a rate of 3, two at 2 and one at 4.
In four of them the host took a third of the cores' time, and batches were up to 43 s late. At bdcad35 the slowest batches at 3 took 9.6, 11.0 and 4.9 s, and the one at 4 took 12.9 s. [docs/performance.md](rates-of-0.7.md#on-one-machine) has the rest. Only two of the six other runs at 3
on Zen 3 got back to a steady delay early, so 3 is the edge and 2 is what holds. The tenth, on 16 shared Zen 5 cores, had a slowest batch of 11.6 s. There about 780 receivers each proved the
lie for themselves, most of them in the third second. The burst after the first lie is as it was.

## What did not help

| tried | result |
| --- | --- |
| mimalloc's purging turned off | 4.3 and 6.2 s at R = 3, beside 4.3 and 10.0 s with it. The fresh pages were growth, and not purging. |
| Acknowledgements allowed 25 ms, against spurious probes | 8.5 s beside 8.9 s. |
| Receivers at niceness 19 | 17 and 19 s, on a slower host, and twice the plans at the start, since receivers missed their pulses. |
| `SCHED_BATCH` for all | 5.2 and 3.0 s, and a third fewer repairs served. Too few runs to tell, and our libraries have no safe call for it. |

Not built: plans as frames, which would keep them ahead of their flights; pulses that ride on traffic; a receiver's own part of a plan.
A delivery still costs about 1 ms over all nodes, and much of that is waking up on cold caches.

## Idle memory

Plain resident size on the idle grid, in MB, as median and largest. The kernel maps 64 KB around each page of code that is touched, which is nearly all of the binary.

| build | code mapped | receiver | relay | source | keeper |
| --- | --- | --- | --- | --- | --- |
| release | 14 to 16 | 20.7, 21.4 | 21.8, 26.2 | 23.6, 23.7 | 18.9, 19.2 |
| fat LTO, one code unit, `opt-level = "z"` but for the data path, folded functions, packed relocations | 10.4 to 11.1 | 16.0, 16.3 | 17.5, 20.9 | 19.1, 19.1 | 14.7, 14.9 |

The small build cost the grid no CPU, but it takes three minutes, was not measured at
high rates, and still misses 15 MB, so it was not kept. Unmapping start-up code would lower the figure and free no memory, since all nodes share it.

### Ordering the code

A breakpoint on every function showed that an idle node runs under 2 MB of the 14 MB of code, and all roles together 2.9. Those functions lay in 9 to 11 MB of 64 KB blocks.

| option | code mapped by a small mesh's idle relay | |
| --- | --- | --- |
| none | 9.2 MB | |
| one code unit | 9.0 MB | 130 s to build on 4 cores |
| no lab | 8.9 MB | |
| no lab, fat LTO and one code unit | 7.6 MB | 133 s |
| 160 rules that move cold modules away, by v0 names | 6.8 MB, worked out | hot and cold are mixed within every module |
| a traced list of names | 7.9 MB listed, for all roles | each name takes every instance of a generic function |
| **a traced list of names, each with its crate** | 3.8 MB | 4,200 generated lines, and about 4 s more to link |
| the exact functions | 2.8 MB, worked out | needs v0 names, a list several times as long, and new flags for every build |

We had meant to write a few rules by hand, and the fifth row is why we did not. Packed relocations would save 0.8 MB more, but need glibc 2.36 to run.
With and without the list, in turns, a relay cost 205, 210 and 246 µs a batch against 258, 194 and 240, and a receiver 138, 132 and 165 against 176, 127 and 160.

| MB, before and after | source | keeper | relay | receiver | monitor |
| --- | --- | --- | --- | --- | --- |
| the idle grid, median resident | 23.8, 18.5 | 18.8, 13.6 | 22.0, 16.1 | 20.9, 14.7 | 19.8, 15.0 |
| the package on a small mesh: the least cgroup limit, worst of three | 17.0, 14.0 | 16.3, 14.0 | 16.3, 11.8 | 23.0, 19.3 | 15.5, 12.5 |

For a limit, the node had its own copy of the binary, none of it cached, and had to serve its socket and take at most three major faults between its fifth and eighth second.

A node's own memory is unchanged. A heap profile of a relay and a receiver in a mesh of 345 nodes found nothing large: the relay's 3.9 MB were mostly its links' QUIC state, in a dozen parts of under 0.5 MB, and
purging at once freed nothing. The small mesh's receiver has 7.5 MB of decoding buffers that it prepares for its declared rate. We left that, since it is there for the tail at the start of a heavy load.
