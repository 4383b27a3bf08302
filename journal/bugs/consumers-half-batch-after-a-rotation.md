# A crash just after `copytruncate` left half a batch

**Found by** a tester (a model), by reading. I reproduced it on real processes.

**How it showed.** The output was emptied in place, and the subscriber died in its next write. The next start left five bytes of that frame ahead of the whole one.

**Cause.** The repair went back to the length that was noted before the rotation.

**Fix.** A subscriber that finds its file shorter notes the new length before it writes.

**Test.** `cli/shared_files.rs`: `a_crash_just_after_a_rotation…`. I saw it fail without the fix.

**Cost.** One more system call for each write. What is written between logrotate's copy and its truncation is lost, as with any program.
