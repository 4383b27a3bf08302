# Two survivors' salvages had different histories, and no order opened

**Found by** a tester (a model) who checks a record of requests, on real processes.

**How it showed.** Two survivors each had a bad byte in their last segment, one of them in its latest charter. Three orders committed nothing.

**Cause.** A log's history is salted with its latest charter. Without that charter, a salvage keeps subscribers' history right and gets the keepers' wrong. Nothing settled two histories of committed entries.

**Fix.** A keeper whose committed history a later era does not continue asks for that peer's base, and starts afresh from it. Its own batches stay, as after a long absence.

**Test.** `an_era_opens_though_one_survivor_has_lost_its_latest_charter` failed without the fix.

**Cost.** One more fetch, and the copying of what the peer has not yet archived.
