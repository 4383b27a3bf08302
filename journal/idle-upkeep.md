# What a mesh costs when nothing happens

**Problem.** The whole grid on one machine fell behind at 18 batches a second, which 0.3.0 had carried with a median of 0.1 s. We suspected `tie_life`, a search of the
whole mesh at each fresh head. That had already gone with the stream clock, and the grid was no better: idle, on 12 cores, 2,382 of its 5,406 subscribers never heard from a source.
A third of the grid idled at 3.9 cores, and on 6 cores had a median of 21 s at 12 batches a second. We did not bisect against 0.3.0.

The profile was flat. A receiver woke 50 times a second and a relay 500, at about 100 µs each on cold caches. So the cost is the number of wake-ups and messages, and the
largest share was ties: 5,400 nonces a second, each a request and an answer on every hop, with a signature check. Once answers take a third of a second, nonces also try other ways, so a
slow mesh stays slow. Receivers were meant to merge in groups of 32, but each stream had its own phase, and a relay's receivers lay in several groups.

**The floor** is one request and one answer a second for each stream on each link of a tree, and one check of a signature for each node.

All real runs shared their host with builds, and like runs differed by a fifth or more.

## Ties

`lab run --sources 6 --relays 32 --receivers 180 --rate 0 --loss 0.01` on 6 cores, from the kernel's account of the first worker over 3 s. The lab's delay line adds a wake-up to each send.

| | a receiver | a relay | all nodes |
| --- | --- | --- | --- |
| before (one run) | 0.64% of a core, 56 wake-ups | 6.5%, 542 | 4.7 cores |
| nonces drawn together, and digests (four runs) | 0.44 to 0.49%, 33 to 34 | 3.5 to 4.1%, 277 to 321 | 2.8 to 3.3 |

About 0.2 cores of that came from the ring to local clients, which landed between the builds. The two changes were not timed apart.

- **All receivers draw at the start of a wall second,** for all streams. One wake-up and one datagram then serve all streams of a link.
- **A relay asks for the digest of what reaches it within a millisecond.** [An earlier entry](fresh-heads.md) rejected that, since hops would wait and rings multiply. Hops already waited that
  millisecond. A lone request stays as it is, so each digest lowers the count, and a ring is still noticed. A digest's height is its first byte, or a liar could pad a branch until an honest relay
  could no longer pass it on. A trunk's idle bytes are now within a quarter of each other for 10 receivers and for 100.

| tried | result |
| --- | --- |
| The wall clock alone (4fe8d44b) | Without agreeing wall clocks, 96 receivers on a chain took 17,264 messages, where the test allows about 14,000. So such a receiver aims by the stream clock, as before. |
| Taking a nonce for late at 20 ms over twice the last | A trace showed one receiver's draws spread over 300 ms, so it is 100 ms. The processor time did not show a difference. |
| One phase for all, with 330 ms before another way is tried | Three relays in turn waited for one withholder, and a tie lapsed for 5 ms, with digests or without. It is 280 ms now. |

With nonces exactly a second apart from the start, `a_region_cut_off_for_29_s_on_full_links_gets_everything` raised `falling_behind`, and in
`the_live_feed_comes_back_if_a_link_cannot_carry_a_returning_subscriber_too` the feed did not come back. We did not find out why they depend on that.

In the simulator, lanes now wake an idle receiver 12 times a second and a relay 28. The rest is the links' pulses and acknowledgements, and progress, whose phases agree only there.

## Progress

Each node spoke every 2 s by two ways, so a monitor's links carried a load that grew with the mesh, and were throttled at ten times the grid. Batching or sampling signatures only changes the constant.
So above 1,200 nodes the period of *routine* words grows with the mesh. The price is that at 10,600 nodes a silent node is `unheard` after 71 s and not 8. Its links are reported down as soon as before.
Not built: holding words for a relay's beat, which we reckoned at 0.4 of the grid's cores, for a second's delay.

## A receiver in a mesh of 10,600 nodes

Real processes, with only six streams' logs, two relays, a monitor and that receiver running. Each figure is one run of 5 to 10 s, in % of a core.

| | one thread | a thread for each stream |
| --- | --- | --- |
| before | 0.28, 52 wake-ups | 0.60, 85 |
| after | 0.23, 33 | 0.35, 0.54, 0.66, 0.72; 65 to 69 |
| after, in a mesh of 34 nodes | | 0.46, 62 |

So it hardly grows with the mesh, and is not reliably under 0.5% with six threads: each message wakes the link's thread and then the stream's.
