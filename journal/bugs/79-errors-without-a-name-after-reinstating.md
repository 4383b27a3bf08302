# `ErrorsWithoutAName` fired after a relay was reinstated

**How it showed.** The outside check, with a real Prometheus, gave a named relay a new key within two minutes of its last lie. Thirty seconds later the critical alert said that no relay had been named.

**Cause.** The rule counts errors over two minutes, unless `errors_explained` is there now. That series goes with the naming, and the errors stay in the window.

**Fix.** For three minutes after a receiver's errors were explained, or it was heard again, the alert needs errors that are still coming.

**What failed.** The first fix asked for 20 errors beyond the count at which they were last explained. The outside check still saw the alert: the liar was the receiver's only uplink, so its last errors reached the monitor only after the relay was back. The second also spared a receiver that stays unheard, which hid its liar for good where scrapes are a minute apart.

**Not taken.** Letting `errors_explained` count for two more minutes would hide a second liar for as long.

**Cost.** Where scrapes are over 15 s apart, a second liar's alert can wait for those three minutes.

**Test.** "a reinstated relay's past errors stay explained, and later ones do not", in `packaging/tests/alerts-blind-spots.yml`. It fails without the fix.
