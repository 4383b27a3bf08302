# With far keepers the log could not carry its declared rate, and a keeper that paused never caught up

**How it showed.** With keepers 100 ms away, acknowledgements fell 17 s behind in 25 s. At 130 ms, a keeper that had paused for 3 s copied 0.8 MB a second while the stream brought 2.9.

**Causes.** A keeper's window held 100 ms of the declared bytes, whatever its round trip. And a copy's size was fitted to an answer in 250 ms, so on a longer round trip it shrank to the least.

**Fix.** Both follow the link's declared delay. So do the time for which the writer holds a committed entry, the wait for a copy, and how long a commit may take before it counts as trouble.

**Cost.** A source with far keepers holds more: up to 128 MiB that is not committed, where it was 32. A keeper may hold as much in pieces.
A window of 64 MiB, or 16 MiB on a capped link, is still a limit, and so are copies of 12 MiB for each round trip.

**Tests.** `scenarios/far-keepers-at-the-declared-rate.toml` and `scenarios/far-keeper-pauses.toml`.
