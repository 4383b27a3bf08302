# A short run cleared the warning of repeats beside a position file

**Found by** a tester (a model) of the same fix for consumers.

**How it showed.** After a crash, `subscribe --position --count 1` warned and repeated one command. The next run repeated another, and said nothing.

**Cause.** Any run that wrote a batch marked the lock as ended well.

**Fix.** The run that finds a crash writes the time to `FILE.crashed`. Later runs warn at their first batch that may be older. The file goes once each stream has had a younger one.

Noting each batch before it is written would be exact. But the batch would age behind that disk, and a power cut would lose the note.

**Test.** `cli/repeats.rs`: `a_short_run_after_a_crash_leaves_the_warning_beside…`. I saw it fail without the fix.

**My wrong guess** was that a batch published after that run would clearly be younger. Ages are upper bounds, and the margin was 3 to 17 ms in 15 tries. That run now lasts at least 0.25 s.

**Cost.** That wait, a file, and needless warnings for batches that came between the crash and the next start, or before a later boot.
