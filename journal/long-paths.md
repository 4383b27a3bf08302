# Catching up on long paths

**The problem.** The rebuilt catching up passed its cases, whose long path carries small batches. A model that had not written it then wrote 80 more, and 18 failed. On one uncapped link of 300 ms with 1% loss,
a receiver of 200 full batches a second that was away for 25 s lost 6,863, where 0.3.0 lost none. Real processes lost 4,670. The feed had gone off, and repair was slower than the stream: the old trap.

| cause | how we knew | change |
| --- | --- | --- |
| QUIC could have 8 MiB unacknowledged, whatever the round trip | repair levelled off at 135 a second on a lossless trunk of 1.2 s, which is 8 MiB a round | the limit follows the round trip, up to 64 MiB. Pulses say so, since 0.3.0 ends a session beyond 16 |
| its window began at 40 packets | at 2.8 s a round it took 30 s to reach the stream's rate | it takes the room that the feed has left |
| a store answered a whole window at once, into a queue of 32 MiB | 16,219 messages dropped | the queue holds 64 MiB, and a first window 48 |
| each lossy hop holds answers up, so repair ran 5 to 7 s behind, and a receiver merged only within one round trip | 96% repaired, for good | it merges within four, where its links have room for both |
| before its first heartbeat, a receiver took its way to be the longest there can be | in run J it asked for 1,321 batches at once on a path of 6 ms, and the oldest waited 12 s behind the rest | the window is then that of the first link |
| a window of frames halved at each burst that beat the spares, down to 16 batches | 50 a second for good, of 300, over a round trip of 0.3 s | it never falls below the first window. Messages take over if a fifth are lost |

Batches lost in the simulator, before and after:

| link, batches a second, outage | before | after |
| --- | --- | --- |
| 300 ms with 1% loss, 200, 25 s | 6,863 | 0 |
| 600 ms, 200, 20 s | 5,778 | 0 |
| 1,400 ms, 50, 25 s | 1,427 | 0 |
| a region behind 400 ms with 0.5% loss, 150, 20 s | 5,812 | 0 |
| 150 ms with 1% loss in bursts of 4, 300, 20 s | 13,806 | 0 |

## Beyond 64 MiB

Messages still could not outrun 400 a second over 700 ms, or 200 over 1,400. We built two ways out, for a receiver whose first window would pass 48 MB. Each cell is the batches lost after 25 s away, and the lag a minute after the return.

| link, batches a second | messages alone | the feed stays on | **frames** |
| --- | --- | --- | --- |
| 1,400 ms with 1% loss, 200 | 194, 50 s | 0, 4 s | 0, none |
| 1,400 ms, 400 | 264, 46 s | 483, 23 s | 0, none |
| 700 ms with 1% loss, 400 | 228, 47 s | 0, 24 s | 0, none |

With the feed on, QUIC has no room to inherit and starts slowly, and a store of 500 MB overflows. That design was a few lines, and was not committed.

## A quarter lost on a long trunk

Long seed 1661 lost one batch, and we took it for chance. Under other seeds its scenario lost up to 70, in four of eight. Each resending took 1.3 s and held up every answer behind it, so repair ran 4 to 7 s late when the trunk was cut.
We cut that down to `heavy-loss-on-a-long-trunk.toml`, and copied what QUIC resends.

| copies | seeds that lose owed batches |
| --- | --- |
| none | 24 of 64 |
| one, while under half of the window is in use | 14 of 128. It also made long seeds 1775, 1871 and 1964 lose batches, probably by adding to full links |
| up to four, by round trip | 3 of 256 |
| **the same, only where packets do not queue** (cf14997) | 8 of 256, and those three seeds hold |
| three, of twenty times what was lost | 0 of 128, at many times the bytes on any lossy link |

QUIC's own word on whether the window is filled was no use, as it counts waiting for the pacer.

Seed 230 then lost 32. The dialer's last datagram of a handshake was lost twice running, and each time it gave the neighbour up before QUIC had resent it. That datagram is now copied on long links (2453461).
Copying it on all links shifted the random losses in `thousands_of_gaps_do_not_end_the_session`, which fell from over 20 MB/s to 4. So at 30% loss, the window's first two seconds are a matter of luck.

## Not built, or taken out

- **Keeping the feed on wherever no link is full.** It would close the trap for any slow repair. But on an overloaded machine no link is full, and live traffic then takes the processor from catching up.
  Trying the feed now and then costs room on a faded link, where the rule allows none.
- **Letting the link pull answers from the store.** The queue would hold numbers and not bytes, and the oldest would always go first. It needs a way back from the link's thread to each lane.
- **Regrowing faster after a cut on long paths,** by 4% for each 100 ms of a round. After a fade it cut the loss from 1,108 to 782. But it overflowed distant bottlenecks, and failed two of the link's tests.

## What is left

- A trunk of 700 ms and 40 Mbit/s that fades to 1 Mbit/s for a minute costs each of two receivers about 460 of 2,200 batches. About 240 could not have been saved. The window fills about 70% of the faded link,
  as loss trials take whole rounds, and it needs 15 rounds to regrow where the rule allows three.
- A coded repair takes at least 4,600 B. So a link too narrow for the live feed of 1,000 B batches, behind an only uplink that lies in repairs, carried 81 a second where the rule counts 184.
- Merging goes by declared delays. With 300 ms that the topology did not declare, a receiver lost nothing but lived on repair, 1 s late.
- With 40 ms of jitter on each of three hops, relays mix before their packets have come, and a third of all batches are repaired. None is lost.
