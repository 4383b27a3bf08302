# A source's restart could halt its stream for good

**How it showed.** Behind keeper links of 1 Mbit/s, a restarted source never became the writer again. With an hour's retention it took 17 to over 120 s.

**Cause.** A source repeats its claim ten times a second until the promise comes, and each repeat drew a new promise: 66 kB, and a sum over the whole log.
The keepers' reports waited behind those, and every attempt timed out. With no writer nothing expired, so the promises never shrank.

**Fix.** A keeper promises once for each grant. That alone would leave a limit, since an attempt gets 12 s at most and a table of 4,096 publishers is several times
larger. So an attempt's time also stands still until a majority's reports, which follow their promises, show the grant, or while their answers are 2 s old, and the opening gets its own time once the promises are in.

With one promise for each grant, the hour's retention still took 15 s on a busy machine, as each attempt added up 7.2 million batches. Keepers now keep a running sum.

**A hole in that,** found by a tester on real processes. With the lease (bug 16), a keeper reports its grant first, and promises once its peers know. The attempt's time then ran while the promise was on its way,
and a second claim drew a second promise. At 30 µs a byte a takeover took 5.1 s. A report now says that its promise is withheld, which takes one byte, and the takeover takes 2.6 s:
`a_takeover_over_narrow_links_asks_for_each_promise_once` in `vouching.rs`.

**Cost.** A keeper adds each batch to a table twice, and holds the table twice. A promise that is lost, as when its link goes down, costs the rest of that attempt, which is 0.5 to 0.75 s at first.

**Tests.** `a_source_restarts_over_links_on_which_a_promise_takes_seconds` in `log/tests/sim/keeping.rs`, with promises of up to about 16 s, and
`scenarios/source-restart-on-narrow-keeper-links.toml`.
