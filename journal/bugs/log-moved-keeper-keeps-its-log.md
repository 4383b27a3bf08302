# A keeper that moves to another stream keeps its former log

Found by a tester, on real processes. **The product was left as it is.**

**How it shows.** It held 4 MB after the retention time and a restart, where keepers that stayed held 12 kB. The files do not grow.

**Cause.** A keeper removes only the logs of deleted streams.

**Why they stay.** The stream still exists, and after a mistaken move they may be among its last copies. `docs/deploying.md` says that they stay. There is no test.
