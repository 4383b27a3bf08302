# A line that fades again and again goes unused

Found by a tester (a model) of the measured rate, before its release.

**How it showed.** A trunk of 20 Mbit/s fades to 0.2 for 2 s in every 3, under a stream of 0.8. With the first build of the measured rate, 132 to 194 of 500 owed
batches were lost on each of four seeds. 0.6.0 lost none. On real processes, behind a `tbf` that went between 50 and 0.4 Mbit/s in the same rhythm, the slowest batch
took 29.8 s against 2.5.

**Cause.** A line that widened and then narrowed to the same rate was taken for a shaper's token bucket, whose rate is raised only in small steps. So the link kept
25 to 30 kB/s through every good second. A trial of loss also began before the line was timed, and then hid the timing.

**Fix.** A line that has gone on delivering over three times as much has really widened. A timing above a trial's own pace ends that trial.
On four seeds, the slowest batch then took 2.3 to 4.1 s, and 4.4 to 7.9 s on the narrower trunk.

**Tests.** `scenarios/trunk-that-fades-again-and-again.toml` and `scenarios/narrow-trunk-that-fades-again-and-again.toml`.
