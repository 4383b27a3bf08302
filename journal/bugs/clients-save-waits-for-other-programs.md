# A save of the position waits for other programs' writes

Found by a tester, on real processes. **It is open. Two fixes were undone.**

**How it shows.** Another program wrote 100 MB beside `--out`, on a disk of 10 MB/s. A stop outlasted its 5 s and said so, and 22 to 33 files came again.

**Cause.** Before a save, the folder's whole file system is synced.

| attempt | what another tester then found |
| --- | --- |
| sync only the folder, by its name (9a038ce) | If its reader had just moved it, the save failed, and batches came again. |
| sync the one that the last group went to (481be4d) | So they did on a live stream, in 13 of 16 runs. After a link to the folder was changed, a power cut skipped a batch in 7 of 10, against 1 of 10 before. |

That last one, with a link that is changed to another file system during a run, is open too.

**Tests.** None shows it, as the tests may mount no slow file system. `test_a_position_is_saved_though_the_folder_has_been_taken_away` holds what a fix must keep.

**Closed.** Each group syncs the folder that it was written in, and nothing syncs the file system: see [consumers](../consumers.md).
