# The console left out relays' refusals

**How it showed.** By reading. Where a relay that decodes refused errors above t, the console's `refused` stayed at 0%, though `status` listed the relay.

**Cause.** The figure is a share of substations' receptions, and relays do not count theirs.

**Fix.** Relays' refusals have a figure of their own, as a rate, and a node that refuses is among those in trouble (`console/assets/console.js`).

**Test.** `test_a_relay_that_refuses_errors_is_counted_and_listed` in `console/tests/test_browser.py`.
