# A short run cleared the warning of repeats for later ones

**Found by** a tester (a model) of the clients, on real processes.

**How it showed.** Consumer and receiver were killed with five commands in hand. The next run took one, and the third repeated four with no warning.

**Cause.** A restarted receiver does not know how far a run had read, and forgot the crash at any orderly end.

**Fix.** It forgets it once a run has read all that it was sent, or a batch that no earlier run can have had.

**Test.** `cli/repeats.rs`: `a_short_run_after_a_crash…`. I saw that fail against the earlier build.

**Cost.** Short runs through a backlog all warn.
