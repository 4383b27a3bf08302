# Stamps that keepers already hold

[The stream clock](stream-clock.md) left three wrong answers on the list of bugs, none with a test. Figures are from the virtual time of `order/tests/delivery`, unless they say otherwise.

## Ages that were too low

`short_stops.rs` shows two ways. A new writer whose first polls were slow stops for as long, and later polls are quick: 77 ms too low for a stop of 90.
And the writer stops for 6 ms before each of 30 boots of a keeper, within the quick poll that hands the watch on: 100 ms too low.
A third guess, a stop within the drift between two polls, failed in none of 40 runs. Its test stays.

The cause: a stamp was the writer's own reading, which only the keepers' *upper* bounds covered, and upper bounds fall. Rule 6 patched each fall of over 0.1 s.

| option | |
| --- | --- |
| drop the threshold | Not built. On a link with jitter every quicker poll is a fall, so keepers would keep losing their watch, and late receivers their ages. |
| add 0.1 s to each age | Not built. Stops add up, and a `valid_for` of 50 ms would be useless. |
| **stamp by the keepers' lower bounds** | Those never fall. The writer stamps no later than what most keepers have told it that they hold. Any head's quorum has one of them. |

The round trip to the keepers moves from the head to the stamp, so it is still paid once. The old rule 6 is gone: moving up, headroom, wide bounds, and falls.

| part | without it |
| --- | --- |
| A new writer waits until most keepers echo its epoch | by argument: after 10 minutes with no writer their lower bounds are 1.2 s behind, and so would be the first commands |
| The clock leaps by two round trips when a keeper inherits the watch | the second way above. The heir's lower bound was below those that it replaced |
| Stamps follow a leap 10 s later | by argument: a tie from before would make them look younger |
| A memo is renewed at 1 ms of error, not 10, and stamps allow for it | by argument: a restart lowered a keeper's bound by that error |

300 random runs, each with 15 short stops among restarts and boots, had no age too low at a live or a late reader. CI runs 12.

**The cost.** A new epoch takes its first batch one round trip later. Ages rise by 1 to 4 ms, by arithmetic. A boot of a keeper adds up to 20 ms to earlier batches. Memos are written every second or two, unsynced.

**What stays.** A keeper that is further than most holds, by argument, less than was stamped. If it alone runs through a short stop, the stop may hide in its round trip.
Stamping by the furthest keeper would close that, and put one slow keeper's delay into every command's age, which makes fresh ones stale in ordinary work.

## Fresh commands that counted as stale

`resumed.rs` sends 100 commands, valid for 0.1 s, after each of 32 pauses of 0.3 to 12 s. After a pause of the source, 1 to 51 were stale every time. There were three causes, mended in this order:

| cause | fix | pauses that still cost a command |
| --- | --- | --- |
| The writer cut a right stamp down to its stopped clock, until the next nonce made it poll | A stamp that is over 0.1 s ahead holds requests for one poll, at most once a second | |
| Nonces that a halted log had refused were not drawn again for up to 1 s | The first news from the log after a lapse draws one | with the row above, 2 of 32 for the source and 12 for the keepers |
| A nonce that had waited through the pause gave a tie as loose as the pause | A late nonce draws the next at once, and a batch that looks stale waits for that | 0 and 0 |

Dropping the late tie instead would hold up every batch when a way has really grown slow. [That was built later](bugs/mesh-ages-too-high-after-a-halt.md), and the hold-up is one round trip.

On real processes, with SIGSTOP and a `valid_for` of 0.3 s, one run each: pauses of all keepers for 1.3, 2.6, 4.3 and 7.7 s cost 0, 20, 8 and 0 of 100 before, and none after.
Pauses of the source cost none in either, since SIGSTOP leaves its clock running.

**No fix exists** where only a stopped clock has dated the command. One that was made just before the stop and one made just after bring the same bytes, at the same reading of every clock that saw them.
Taking both for fresh is the unsafe side. That has an expected failure, and so has a pause of the whole log.
Only a publisher's word could raise the clock then, and one wrong publisher would make all others' commands stale.

## Commands that cross an upgrade

Their stamps are on the old writer's own clock. A receiver of 0.4.0 can follow that through the writer, or through its keepers' runs, whose random names are never stored.

| case | |
| --- | --- |
| the log halts for over a minute | Fixed. New keepers held a command back for 60 s at most. They now do so while it may be valid, which costs only time. |
| a node of 0.4.0 serves the command from a halted log | No fix: no new code handles it, from the disk to the subscriber. |
| a standby takes over | No fix if the old writer stays away, as no clock that the receiver knows is left. Holding the stream in case it comes back would defeat the standby. |

The last two have expected failures in `rankcast/tests/cli/upgrade.rs`.

## The other expected failures

The one in `unwatched.rs` stops every clock that spans the batch's life. The two in `rankcast/src/input.rs` leave the kernel in the same state as fresh input does. [All three](stream-clock.md#what-stays) are limits.

## The targets between the log and the application

| target | measured |
| --- | --- |
| Slow repair loses nothing at the default bound | The first failing seed of each of the seven losing scenarios loses none, and the scenario tests now demand that without a mark. Nor do a job among tiny batches, or a reader that returns after 26 s. **Missed** for one that returns after 300 s [beside fresh commands](complete-or-timely.md): 4,079 lost |
| Scenarios still pass with the bound at `retention_s` | 146 of 146 |
| Bounded memory, and no halt on a full disk | Not measured again: see [keeping](keeping.md#measured) |
| New keys cost no fresh command | 3,901 of 3,901 written, on real processes |
| No ordinary step costs one, alone or in pairs | Holds for 11 steps in the simulator, unless all keepers and the receiver boot. Two cases of an upgrade stay, as above |
| Positions move only by acknowledgement | Not measured again: see [consumers](consumers.md#faults) |
| A monitor names only on proof | Its scenarios are among the 146: see [naming](naming-on-proof.md) |
| A lone command commits within 50 ms beside a job | 20, 30 and 30 ms on real processes, against 20 alone |
| SIGHUP ends no role | Five of five run on |
| GOAWAY, a blocked service manager, a vanished client | Not measured again: see [publishers](publishers.md) and [consumers](consumers.md) |
| `order/heads` is under 1,777 lines | **Missed:** 2,083 |
| `subscribe` is under 1,255 lines | **Missed:** 1,294 |

Both lost their inference, and gained features: digests of nonces and the hand-over from 0.4.0, and `--exec` and replies. What is left for old programs is what an upgrade or 0.4.0's manual needs.
Held stamps took 17 lines from `clock.rs`, and their own file has 88. Two other cuts were tried, and dropped:

- *Poll again at a keeper's first answer,* in place of each poll's list of keepers that it could not tell. It saved about ten lines, but a batch behind slow first polls looked 916 ms too old, and not 467.
- *One count of acknowledged records for all of `subscribe`'s outputs.* It saved one line.
