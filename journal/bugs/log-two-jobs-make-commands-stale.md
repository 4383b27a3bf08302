# Two jobs at once make every command stale

Found by a tester (a model) of the core, on real processes of 0.5.0.

**How it showed.** With two jobs of 64 B batches, flights held about two batches in place of over a hundred. The feed overfilled a link that the plan said had room.

**Cause.** Publishers took turns a batch at a time, and a flight closes at a batch that is 25 ms older or younger than the rest.

**Fix.** Jobs of small batches pool their turns, and each uses them for a run of up to 0.1 s. A longer turn for everyone would be simpler, but a publisher that sends commands one by one would then wait behind every job.

**What failed.** At first a publisher was a job only while eight of its requests waited. Its window is often on its way, so that only halved the flights: 200,000 batches took 28,404 and 27,488, against 55,778 on 0.5.0 and 1,881 as one job. With jobs remembered for 0.4 s they took 4,582 and 3,941, on a busy machine.

**Cost.** Such a job may pause for 0.1 s for each other one.

**Test.** `jobs_of_small_batches_go_in_runs_and_no_other_publisher_waits_for_those`.
