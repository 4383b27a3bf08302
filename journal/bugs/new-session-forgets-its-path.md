# A new session was slow to start under seconds of jitter

It is mended. The sweep of `slow-start-under-seconds-of-jitter` found it, on seed 14 of 256, after [an unrelated change](../flow-own-loss.md) had moved the timing.

**How it showed.** A receiver behind 2 s of jitter each way is cut off for 25 s, and the log keeps batches for 45. The handshake and the first request take about 10 s more. On that seed the catching up then took 20 s to get up to speed, and 73 owed batches expired.

**Cause.** The new session knew nothing of its path. Its far end held no packets back, so QUIC discarded nearly all of the first round as too late. The window took that for a flood, and cut itself to 270 kB.
It then doubled once in each round trip of 4 s, up to the 9 MB that the stream needs. It may start at what a feed has been sent at, but the receiver had declined this session's feed at once.

**Fix.** These are the slowest batches of seeds 6 to 41, in seconds. About 35 of them are the outage, the handshake and the first request.

| build | median | 90th percentile | worst |
| --- | --- | --- | --- |
| before, on all 256 seeds | 37.0 | 43.4 | 56.2 |
| a session starts from the last one's rate of feed (48 seeds) | 37.5 | 42.9 | 48.9 |
| and a round in which the far end's hold grew cuts no window for its loss | 37.0 | 41.1 | 45.6 |
| and a session starts with the last one's hold | 37.4 | 40.7 | 41.8 |

Our first guess was the window alone, and it gained nothing: a larger first round was only lost in its turn. An inherited hold is limited by the new session's round trip, and an inherited rate by what the last session measured, so a path that has changed is not trusted far.

**Tests.** That sweep, and `messages_take_the_feeds_room_at_once_after_an_outage` in `crates/link`.
