# A relay that claims to be starved, or delays everything, is never reported

**Open.** No fix has been tried.

**How it shows.** Nearly every batch behind it comes by repair, about 250 ms late. No link is reported, and plans keep the relay.

**Cause, by reading.** A relay's own word that it is starved excuses its withholding, and a feed that comes late counts as having come.

**To try.** Believe "starved" only where that relay reports its own input short or down, and see that plans do not flap.

**Tests.** `scenarios/failing/relay-delays-everything.toml`, and `a_relay_that_sends_nothing_and_says_it_is_starved_is_planned_around`.
