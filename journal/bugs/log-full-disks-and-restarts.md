# A restart of all keepers made full disks halt publishing for longer

Found by a tester, on real processes.

**How it showed.** At a retention of 35 s, full disks halted publishing for 27 s, and for up to 59 s if all keepers restarted. In virtual time, at 45 s, it was 85 s against 51. Restarts that came often enough would have halted it for good.

**Cause.** A full keeper runs the log's clock itself, and had no room to store it.

**Fix.** Each second it creates an empty file whose name holds the stored clock plus the time that it has counted, and removes the one before (`store/tally.rs`). A start goes on from that, if the epoch is the stored one.
The first write that succeeds removes the file. Earlier releases pass such names over.

| option | why not |
| --- | --- |
| a file that is made beforehand, and overwritten | Every keeper would have one, and file systems that copy on write need room to overwrite. |
| the wall clock | A step would expire batches early. |
| the sources keep the count | They restart too, in a power cut. |

On real processes, with 12 MB of tmpfs where small writes still succeeded now and then, one halt took 41.7 s, against 44.8 before.

**Cost.** One file made, synced and removed each second, while full disks halt a stream. A file system that refuses an empty file behaves as before.

**Test.** `nor_does_a_restart_of_all_keepers` in `log/tests/sim/full.rs`. The expected failure is `even_if_their_disks_refuse_an_empty_file`.

**Mended in 0.5.0** for disks that refuse a new file. The file is made while the disk has room, and is then only renamed. A disk that refuses that too still loses the count.
