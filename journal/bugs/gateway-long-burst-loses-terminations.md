# A long burst lost its terminations

Found by a tester (a model) of the clients, on real processes. It was a regression from our pacing of bursts.

**How it showed.** With `--valid-for 60s` and a `rate` of 10, 140 of 250 commands got no termination.

**Cause.** The request for a termination waits behind all admitted commands, and the RTU's gateway kept it for only 30 s.

**Fix.** It keeps it longer by the command's `--valid-for`. A command that is never terminated holds its place for that much longer.

**What failed.** A tester (a model) of these fixes found that the longer time made a patient gateway's command count as the latest. `a_termination_is_the_latest_commands…` covers that.

**Test.** `a_termination_is_kept_while_its_request_waits_behind_a_burst`. Only the tester's script was seen to fail without the fix.
