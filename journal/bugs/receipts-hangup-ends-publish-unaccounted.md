# SIGHUP and SIGQUIT ended `publish` with no account

**Found by** a tester (a model) of the clients, as a lead.

**How it showed.** The command died without saying how many batches were committed.

**Cause.** It handled only SIGINT and SIGTERM.

**Fix.** It handles these two in the same way, unless it was started with them ignored, as under `nohup`.

**Test.** `cli/taken.rs`: `publish_gives_its_account…`.
