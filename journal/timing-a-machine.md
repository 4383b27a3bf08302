# Timing a machine

In 0.6.0, `doctor` said nothing of processors. It passed a relay of the brief's grid on one core, although [the table of costs](node-loads.md) gives that relay nearly four.

The table counts in Zen 5 cores, so the question is how many of those a machine is worth. These ways were weighed, and only the last was built.

| way | why not |
|---|---|
| Count the cores | It misses slow cores, two threads that share one, and busy neighbours. |
| Use `rankcast bench codec` | It takes medians of single calls, which hide a quota and a neighbour. Coding is also under half of a relay's work. |
| Run a small mesh | It needs the lab, which the package leaves out. |
| Repeat work that the table prices, against the wall clock | chosen |

A turn checks one signature, and mixes and hashes a flight of four full batches. The table prices that at 95 µs. One thread repeats it for 0.6 s, which judges the busiest stream, as a stream has one thread. Then as many threads as the node would run do the same, which judges the whole. A node with one thread skips the second part. A running node is not timed, as the trial would take its cores.

On a shared Xeon with AVX-512, beside other builds, one thread came to 0.39 to 0.52 of a Zen 5 core in five runs. The relay above now fails: it needs 3.84 cores, or 5.22 after a neighbour's death, and had 0.52.

The trial leaves out system calls and seals, so it takes a machine's kernel to be as much slower as its arithmetic. It has not been run on a Zen 5, where it should give 1.
