# An order through a source gave up what a running keeper held

**Found by** a tester (a model) of the log, on real processes.

**How it showed.** The only holder of a batch reached the relays, and no node of its log. `log restart --via source-1` warned, and voided the batch.

**Cause.** Only monitors get keepers' own words, so the command took a keeper that the source did not hear for a dead one.

**Fix.** A source holds every relay's link report, so its status lists the keepers to which some link is up. The command refuses while one of those is neither named nor heard by the writer. A promise also says what its keeper's peers know to be committed, so an era waits for a holder that only they hear.

**Tests.** `test_no_order_through_a_source_gives_up_what_a_running_keeper_holds`, which was an expected failure, and `an_order_keeps_what_a_keeper_holds_that_only_its_peers_hear`.

**Wrong guess.** That a source cannot tell the two apart. Requiring a monitor would have left no way to end a halt while that is down.

**Cost.** A source does not know what the far keeper holds, so it refuses even if that is nothing. Through a keeper or a receiver, which hold no others' reports, a dead keeper is refused too. A source of 0.5.0 lists nothing, so through one the command still only warns.

**Links that have flapped** are reported as down for up to a minute after they are back, which hid their keeper. A report now lists those that it only holds down. That costs one more report for a link that fails twice in a minute, and a keeper that is stopped during such a hold passes for running 3 s longer. `test_no_order_through_a_source_gives_up_a_keeper_whose_links_have_flapped` was the expected failure.

**Open.** A source of 0.5.0 cannot be changed, and refusing every order through one left halts with no end. A relay of 0.5.0 does not say which links it holds down.
