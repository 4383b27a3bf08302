# A gateway on a crowded stream carried out no command at all

Found by a tester (a model) of the clients, on real processes. 0.5.0 has it too.

**How it showed.** At a `rate` of 20, a master sent 7 commands a second beside a `file send`. The RTU got 20, 6, 0, 0, 0 and 0 in each 5 s, though the gateway's turn had room for 20. Two gateways did the same to each other.

**Cause.** The gateway booked against the whole declared rate. The excess queued at the source until each ticket came just in time, and each commit too late.

**First fix, in 0.6.0.** Once a command has been too late after its ticket, new ones are refused while the gateway's oldest batch has queued for over a quarter of `--valid-for`, while others got their numbers. The rule lapses 10 s after it last refused one. The RTU now gets 20, 5, 21, 19, 20 and 21.

**What failed.** 88c43bbb took a stall for a queue too. A tester (a model) of these fixes had 8 to 10 commands refused in every stall after one late command.

**Not chosen.** Without the first condition, a slow disk or a failover would refuse commands that succeed today. The price is the one dip.

**Tests.** `test_a_stream_that_a_file_crowds_still_carries_commands`, seen to fail without the fix.

**What that left.** That tester sent a burst of 40 beside four files, and then no command got through for 25 s. Since stalls no longer count, the next tester saw none in 75 s, as on 0.5.0: a queue in which no batch gets its number in time looks like a stall. Crowding is noted only once a late commit's refusal has come back, and abandoned batches stay queued.

**Fix.** [The outbox](../gateway-outbox.md) replaces the first fix. `test_a_crowded_stream_carries_commands_soon_after_a_burst` was the expected failure, and passes.
