# `ErrorsWithoutAName` fired after a relay was reinstated

**How it showed.** The outside check, with a real Prometheus, gave a named relay a new key within two minutes of its last lie. Thirty seconds later the critical alert said that no relay had been named.

**Cause.** The rule counts errors over two minutes, unless `errors_explained` is there now. That series goes with the naming, and the errors stay in the window.

**Fix.** The alert also needs 20 errors beyond the count at which they were last explained.

**Not taken.** Letting `errors_explained` count for two more minutes would hide a second liar for as long.

**Cost.** None.

**Test.** "a reinstated relay's past errors stay explained, and later ones do not", in `packaging/tests/alerts-blind-spots.yml`. It fails without the fix.
