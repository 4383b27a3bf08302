# The first second of a load, and the first lie

**Problem.** A tenth of the grid at 300 batches a second had a p99 of 88 ms in its first second, and 23 after it. Twelve hops at 7,500 had 215 to 263, and then 42.
A load that starts from nothing is what an incident looks like.

## Where the time went

A patched build logged each input's processor time, beside each thread's time and page faults. These are 6 sources, 6 relays and 16 receivers at 150 a second, on 6 cores of a busy host.
Nothing stalled. The first half second had about 450 ms of extra work, nearly all within 200 ms.

| seen | cause | now |
| --- | --- | --- |
| 540 heartbeats at receivers in 300 ms, where 108 are usual | The silence before the load counted as a gap between flights, so each of the first flights was taken for the last | It does not count (e27bb4be) |
| Audits took 102 ms, against 44, and 15 receivers made a proof within 100 ms | All see the same lie at once | Random hold-offs (94d7e72f) |
| 552 inquiries on a simulated tenth of the grid, each by two or three routes | Each receiver checks its own uplink, within 0.1 s | They are spread over 0.7 s, and other routes are hedges. For that, a relay holds 12 MB of a clean stream where it held 4 |
| Four relays that had prepared 100 MB each took 175 MB more in all, at 2.7 µs a page | The heap allowed nothing for what the first lie makes them hold | It does (b73d5bcf) |
| A source's disk thread took 50 to 95 ms | Its first 64 high-water marks | Left, as they guard against numbers that are used twice |
| Lighter relays took 70 MB each, and receivers 10 | They prepare no heap | Left: `rankcast init` declares 100 MB/s, and its idle nodes would grow severalfold |

## Spread, and not suppressed

Reliable multicast drops a NACK that another has sent. Here the word that a proof exists would come from an uplink, which may be the liar, and an uplink may lie to one receiver alone.
So each receiver still does its own audits and saves its own proof, only later. **That work is still linear in the number of receivers.** Only the push of a proof to a neighbour that has one is left out.

## Result

The changes were timed together, and not each by itself.

| the first second's p99, and the third's, ms | before | after |
| --- | --- | --- |
| a tenth of the grid at 180 a second, on 32 AVX2 cores | 139, 41 | 68, 40 |
| twelve hops at 3,000 a second, there | 131, 46 | 71, 41 |

That is one pair. In three more the host starved that machine, and both builds took 0.2 to 4.8 s. In the simulator, at 480 a second, the tenth's slowest batch went from 27 to 18 ms.
Naming took 19 ms on processes, against 10. **The 50 ms are still missed.** Six new plans reach every node at once, and a fresh source's first flights are lone. Neither was tried.

## A hold-off that lost the only proof

The outside check restarted the one receiver, of 43, that a lie had reached, 0.3 s after the last lie. The liar was never named on 6 of 8 seeds, as audits and proofs had waited in memory for a crowd that never saw it.
Now audits do not wait, since only an audit shows who lied. A proof waits only for the receivers below the liar's child, which must have got the same lie. Inquiries are spread over a third of a second.
All 8 seeds then name it (`only-victim-restarts-in-a-crowd`). The figures above are from before this change.

The rest of that second turned out to be [a prepared heap that nobody used](prepared-heap.md).
