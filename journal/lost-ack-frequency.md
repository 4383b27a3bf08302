# The tail of receipts

**Problem.** [One seed](receipts.md#speed) confirmed with a p99 of 149 ms. Later changes had moved its losses, and it no longer did. Seeds 1 to 6 had 81, 83, 85, 99, 89 and 100, so we traced the last receiver of each slow batch. There were two causes.

**One letter took 61 ms over a sole uplink of 2 ms.** We had guessed repeated loss, but so long a wait needs several in a row. Each session asks its neighbour once to acknowledge at once, and `quinn-proto` 0.11 never sends that frame again:
`poll_transmit` overwrites the flag that its loss has set. At 1% loss, a hundredth of all sessions thus keep QUIC's 25 ms in their probe timeout and their round trips, for life and for every topic.
We inferred that for this letter from the source. A test of two link ends shows it, and fails without the mend.

Copies of the first datagrams would fail in a burst, and a fork of the library is much to keep. So we tell QUIC that the neighbour has promised 1 ms. Such a session then probes early, and the probe asks for an immediate acknowledgement. It costs those sessions a few small packets for each lone message.

**Most other slow batches had waited out a receiver's pause of 25 ms.** At 900 receivers that allows 40 letters a second, under a load of 50. The pause now shrinks with the round trip, to a third at least. Busy streams pause as before.

| seed 4, on a later main | p99 | the slowest |
| --- | --- | --- |
| neither | 97 | 98 |
| prompt probes. That run no longer lost such a letter, where the traced one had taken 111 | 97 | 98 |
| and shorter pauses | 91 | 91 |

Seeds 1 to 3 then had a p99 of 76, 80 and 83.
