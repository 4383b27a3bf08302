# The choice of t

Each step of t corrects one more rank of error, and adds two packets to every generation on every link. The question was
whether 4 is the right default. The field allows n = 51, so 7 is the most at k = 36. **It stays 4.**

## Cost

Packets and times are from `cargo bench -p rankcast-codec --bench choice_of_t`: one core of an AMD EPYC (Zen 5) with GFNI,
48,000 B, the middle of three runs, of which the slowest was up to 41% above it. Wire figures are bytes on the receiver's
links for each byte delivered, from `rankcast lab sim scenarios/bench/choice-of-t.toml` without its liars, at 1% loss.

| | t = 2 | t = 4 | t = 7 |
| --- | --- | --- | --- |
| packets, before spares | 40 | 44 | 50 |
| a packet, B | 1,417 | 1,421 | 1,427 |
| wire, 500 batches/s | 1.47 | 1.60 | 1.84 |
| wire, 2,000 batches/s | 1.44 | 1.57 | 1.80 |
| wire, batches of 4,000 B | 4.6 | 4.7 | 5.4 |
| wire, batches of 100 B | 114 | 138 | 157 |
| encode, µs | 2.6 | 2.8 | 4.2 |
| mix n into n, µs | 6.9 | 7.1 | 9.1 |
| decode, clean, µs | 10.6 | 11.1 | 14.7 |
| decode, rank 2, µs | 16.6 | 18.9 | 23.2 |
| decode, rank t, µs | 14.4 | 20.7 | 36.8 |

The two rank-2 figures for t = 2 time the same work, and show the noise. At t = 7 a datagram is 1,483 B on IPv4, and
1,503 on IPv6, which an MTU of 1,500 refuses.

## What each corrects

The same scenario: 1,000 batches through two relays in a row, each of which may spoil 40% of generations. Repair has a
clean path of 10 ms. Each cell is corrected / refused, then the p99 in ms. Nothing wrong was delivered in any run.

| the liars' ranks | t = 2 | t = 4 | t = 7 |
| --- | --- | --- | --- |
| 2 | 412 / 0, 14 | 412 / 0, 14 | 412 / 0, 14 |
| 4 | 0 / 412, 45 | 412 / 0, 14 | 412 / 0, 14 |
| 7 | 0 / 412, 45 | 0 / 412, 48 | 412 / 0, 14 |
| 8 | 0 / 412, 45 | 0 / 412, 48 | 0 / 412, 50 |
| 2 and 2 | 492 / 160, 36 | 652 / 0, 15 | 652 / 0, 15 |
| 3 and 4 | 0 / 651, 48 | 491 / 160, 37 | 652 / 0, 15 |

The edge is sharp, and ranks add only in the generations that both liars touch. Past it, every spoiled batch crosses the
mesh twice: under the rank-4 liar, t = 2 put 1.97 bytes on the wire for each byte, where t = 4 put 1.61.

## Why 4

- t = 2 saves 8% of the bytes, and a third of a decode at rank t. One rank more than it bears costs three times as much in repair.
- t = 7 costs 15% more bytes always, and so misses the aim of 1.7. Its decode at rank t takes 37 of the 83 µs that a receiver has for a batch.
- No t stops a relay that wants to exceed it, since one that sends 49 packets can inject any rank. Naming and quarantine deal with that
  relay. t is for faults and errors of low rank, and for the time until a name.
