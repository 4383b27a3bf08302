# One restart of a source stranded publishers that list only it

**Found by** a tester (a model) of the log, on real processes of 0.5.0.

**How it showed.** The README's `rankcast publish demo/source-1` was refused for good after that source had restarted. It worked on 0.4.0.

**Cause.** The standby takes over by default, and nothing gave the stream back.

**Fix.** The source that operators last chose takes the stream back once it is well and one publisher keeps trying there (`writer/failback.rs`). A writer that owes its place to failovers says so in its keep-alives, and notes it on its disk. Only one source has this right, so there is no duel, and a `takeover` moves the right.

**Tests.** `log/tests/sim/failback.rs`, and `a_publisher_that_lists_one_source_is_served_again_after_that_has_restarted`.

**Wrong guesses.** A field in the charter would survive even that, but would change the format of every segment. Letting any source claim for a waiting publisher makes two publishers duel. A second tester (a model) moved the home with a power cut after which the stand-in started last. A source now corrects word that names it as the home, if its own disk says otherwise.

**Cost.** One more takeover. Programs that list both sources cause it too, if they open the same id there four times with gaps under 5 s. If the standby loses its disk while all keepers restart, or took over under 0.5.0, it counts as the operators' choice.
