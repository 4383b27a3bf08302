# A power cut left empty files in the folder of `--out`

Found by a tester, on real processes, with ext4 shut down on a loop device.

**How it showed.** Without `--position`, every file that survived the cut had no bytes: 215 of 215. With it, the last 6 or 7 had none until the next run wrote them again.

**Cause.** A draft was renamed with no sync, so the file system's journal could keep the name before the bytes.

**Fix.** Each draft is synced before it is renamed. A group's drafts are all written first, and started on their way to the disk. The tester's script then found 399 and 400 files, all whole.

| option | files of 48,000 B a second, in two runs of a script on a very busy host |
| --- | --- |
| no sync, as before | 5,962 and 3,927 |
| a sync for each | 1,231 and 973 |
| that, with all 64 started first, as built | 2,025 and 1,546 |
| one `syncfs` for 64 | 108 and 1,423. It waits for every other program's writes |

**Cost.** A file appears a sync later, and `--out` is as quick as its disk's syncs. A kill can leave up to 64 batches' hidden drafts.

**What the fix broke,** as another tester found. A stop waited for a whole group's syncs. At 100 ms each that outlasted its 5 s, so the position was not saved and 52 batches came again.
It now waits for one batch, and removes the other drafts: `test_a_stop_does_not_wait_for_a_slow_disk_to_sync_every_batch_that_is_ready`.

A third found that batches aged in a group: with syncs of 30 to 100 ms, `--max-age 1s` wrote files that were 3 s old. A group is now what the disk last took in 0.25 s:
`test_batches_do_not_queue_for_a_slow_disk_once_they_have_been_judged_fresh`. A disk that slows down within a group still ages that group, as a stall does.

A fourth found that this collapsed where a flush takes over 62 ms: 7 files a second at 70 ms, against 182 at 50 ms. A lone file then took over half a round, so groups never grew, though a group costs one flush.
What a lone sync takes is now left out of the 0.25 s, and a lone file is followed by two: `a_slow_flush_is_shared_by_a_full_group` and `slow_files_go_a_round_at_a_time`.

A fifth found that one slow flush was then left out of every later group's time: `one_slow_flush_lengthens_no_later_group`. With flushes of 150 ms or more, a stream of 30 a second still goes stale in part.

| files a second, in turns on a busy host | before | with the syncs |
| --- | --- | --- |
| with no position | 9,196, 5,242, 4,491 | 1,376, 1,453, 1,466 |
| with `--position` | 1,362, 4,808, 4,947 | 1,433, 1,401, 1,710 |

**Test.** `test_a_batch_appears_in_a_folder_only_once_it_would_outlast_a_power_cut`. It fails a sync, since the tests may mount no file system.
