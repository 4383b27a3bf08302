# Control traffic that feeds on a slow mesh

The first run of the whole grid, as 1,085 processes on a machine that other work left short of CPU, never became ready. It had
12,046 lost sessions and put 23 MB on each receiver's link, for 13 MB of batches that mostly expired. The simulator had shown
nothing, since work takes no time there.

The first guess was flapping links. But each link had gone down only about three times in 270 s. What mattered was what one lost link
set off. Messages were then counted by kind, each second, on 325 processes with about 8 cores:

| kind | simulator | overloaded | with the limits below |
| --- | --- | --- | --- |
| batches of frames | 10,000 | 7,000 | 8,000 |
| link reports | 0 | 24,000 to 69,000 | 18,000 to 33,000 |
| requests for fresh heads | 0, once tied | 7,000 to 29,000 | 4,000 to 13,000, and one peak of 27,000 |
| plans | 0 | 1,200 to 5,400 | 1,100 to 5,400 |

The budget for plans and a first one for detours were already in force in the middle column. Four loops were cut:

- **Plans.** Every lost link made six sources plan again, up to ten times a second, and each plan crosses every link. A source
  now has a budget of copies.
- **Reports.** A slow node finds its feeds short, and every relay checks and forwards its report. A node now has a share
  of a budget for the whole mesh.
- **Nonces.** A request that was 30 ms late was also sent down the next link, at every hop, so each of 5,400 nonces searched the
  whole mesh. Requests for one batch join each other, but nonces are all different. They now get 300 ms more, and two detours a second.
- **Sessions.** A link that keeps failing is watched more patiently, since each new session costs a handshake and a resync.

All are token buckets or back-offs that start full, so a single failure is handled as fast as before.

The lab had added to the trouble. It started nodes one by one, so early ones reported their neighbours down, and all six sources
fired in the same instant. Nodes now start together. Each source also got its own phase, which eased the workload and has since been undone. These changes were not measured apart from the limits.

With all of it, the mesh of 325 fell up to 15 s behind, recovered, and delivered everything.

The whole grid was still too much for a quiet 32-core AMD EPYC without AVX-512. Idle, it used 11 cores, and it took about 40 s
to get ready. At 1 batch a second from each source it kept up on about 27 cores, and at 2 and 3 it fell far behind. The profile
is flat, and most of it is waking up. By count, the largest cause is the pulses of busy links, 84,000 a second, each of which
the lab's shaper makes two wake-ups at the sender. So the links of a receiver that takes few batches now keep the idle pace.

## A storm that outlasted the load

The grid still did not recover once the load had ended. On the same kind of machine, messages were counted by kind in a patched build.
Each second of the storm had about 90,000 copies of link reports, 35,000 requests for batches and 33,000 for fresh heads.
They brought about 300 answers. So requests were being renewed and lost, and not answered slowly.

These causes were found by reading the code against those counts and the profile. They were changed together, along with
the reading of sockets into a backlog, so the share of each is not known.

| cause | change |
| --- | --- |
| A worker's round took 64 mails, and each message to send is one. A message that comes in makes one for each link, so a busy relay could read ever further ahead of what it sent. | Sends have their own, much larger allowance. |
| A receiver that was behind polled for a fresh head ten times a second, for three batches a second. A late head drew another nonce while the first was open. | No polls under 10 batches a second. A tie waits for the open nonce, and then as long as the answer took. |
| Each parked want woke its node every 100 ms, and each reminder was a message, all at their own phases. | Parked wants back off, and both share their times. |
| Two detours a second is no limit on a stream of three batches a second. Nor did a receiver learn that its feed trailed heartbeats by over 450 ms. | A detour counts four times in such a stream, and up to 2 s is learned. |
| Each report made each relay scan all reports. Receivers reported being starved, which nobody reads. | A relay scans its own. Reports in a row are kept for links that are down or false. |
| Slow starts and slow neighbours were reported down, and each report brought six plans. | The start's grace grows with the mesh, a near miss makes a link patient, and plans in a streak back off. |
| A named liar stayed in use, since plans were over their budget: 11,384 corrected receptions and 36,303 inquiries. | A conviction skips the budget. Changed alone, that left 1,251 and 1,402. |

Two limits went too far, and the delivery tests caught both. With no polls at 10 batches a second, a region that was catching up raised
`falling_behind`. With a tie resting three times its answer's delay, a receiver was still silent 10 s after its faults had ended.

The command was `rankcast lab run --sources 6 --relays 160 --receivers 900 --rate R --duration 15 --loss 0.01 --liars 1 --liar-rank 4 --taint 0.4`,
on a quiet 32-core AMD EPYC (Zen 3) virtual machine. Each row is one run, in this order. Every promise held in each, and the liar was named.

| rate | ready after | p50 | slowest | repaired | lost sessions |
| --- | --- | --- | --- | --- | --- |
| 3 | 25 s | 17.5 s | 26.2 s | 37,700 of 243,000 | 385 |
| 3 | 18 s | 15.2 s | 27.6 s | 18,987 of 243,000 | 52 |
| 4 | 21 s | 27.1 s | 34.8 s | 96,040 of 324,000 | 316 |
| 2 | 28 s | 3.0 s | 10.7 s | 816 of 162,000 | 40 |
| 1 | 20 s | 70 ms | 0.84 s | 1 of 81,000 | 40 |

So this machine keeps up with 1 batch a second. Above that it falls behind, and recovers before anything expires only because the load ends.
Two earlier runs at 3 also held, with slowest batches of 34 and 36 s against expiry at 45 s. Rates above 4 were not tried.
Just before the load, a receiver had 6.5 MB of its own and a relay 9.8 MB. Each also maps about 14 MB of files, mostly the program, which all share.

The causes that remained are in [the whole grid on one machine](grid-on-one-machine.md).
