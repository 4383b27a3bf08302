# Who holds a consumer's name

**The problem.** A run's only id was its wall clock, and a receiver had two rules: a run's first call always won, and a later call won if its clock was the higher. So two runs with one reading were one run,
two could end each other, and a dead run with a fast clock ended a live one. Receivers do not talk to each other, any may be away or have lost its disk, and a consumer must start with any one of them.

| option | why or why not |
| --- | --- |
| a majority of the listed receivers | Most lists have one or two. |
| a counter alone, raised above all that answer | After a lost disk a new run starts at 1, and any old run outranks it. |
| the receiver compares the runs' ages | A dead run's request may have lain in a paused receiver's buffer. That run then looks young, and ends the live one. |
| a run gives way only to a holder that is alive | One that was paused while another came and went would run that one's commands again. |
| **one rank, which a run may raise** | Chosen. The wall clock is its first guess, and a random number breaks ties. It fits the field that 0.5.0 has, so the two releases' clients and receivers mix. |

These were reasoned, and only the last was built.

## Why exactly one run is left

The rules are at the top of `crates/client/src/subscriber/run.rs`. Ranks are totally ordered, and a receiver has one rule: it refuses a rank below its holder's.

- **At least one.** A run ends only when its current rank is refused, so a higher one exists. A run that has ended raises nothing. So the run with the highest rank so far is never ended.
- **At most one.** Each run calls every listed receiver at least every 5 s. Of two that reach a common receiver, the lower is refused there. It may raise its rank only until that receiver has accepted it once.
- **The newer wins.** A run that has not begun to read raises its rank above any that it finds.
- **A wrong clock alone ends nobody.** A live run that meets a higher rank at a receiver that was away goes above it if the other run is older. Those ages are on monotonic clocks, and bear only on which run is left.
- **In doubt, the run that has acknowledged more stays.** A receiver whose machine has booted knows no age, until its holder calls. The other run gives way at once if going on would [repeat the holder's commands](bugs/consumers-replaced-run-ends-its-successor.md). Otherwise it waits 8 s for that call, and then takes the name. It never gives way to a rank from the future.

Two runs that reach no common receiver both act. Each that lists a receiver which it could not reach at its start has been told that batches may repeat.
