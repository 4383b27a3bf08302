# A burst of commands operates nothing

Found by a tester (a model) of the connectors, on real processes of 0.5.0.

**How it showed.** At a rate of 100, 188 of 200 commands operated, 89 of 300, and none of 900.

**Cause.** Every first batch lay in the source's queue ahead of every second one, so all the second ones were stale.

**Fix.** The gateway books each command's two batches against the stream's rate, which `Describe` now gives. It starts the command at its booked time, or refuses it at once if that is too late. Third batches book behind the rest. On a busy machine, 150 of 900 then operated.
A window that finds the rate by itself needs no new field. I did not build it: by arithmetic, the source's burst of 32 misleads it for longer than a command lasts, at a rate of 10.

**Cost.** A tenth of `--valid-for` or two round trips are kept in hand, so the largest burst that passes whole is smaller: at most 178 at that rate. The gateway does not know what other publishers take. Beside a source of 0.5.0 it does not pace.

**Test.** `test_a_burst_beyond_the_streams_rate_operates_its_first_commands_and_refuses_the_rest` in `hosts/test_connectors.py`.
