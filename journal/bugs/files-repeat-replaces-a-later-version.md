# A file that came again after a crash replaced its later version

**Found by** a tester (a model), by reading. I reproduced it on real processes.

**How it showed.** A file was confirmed while its receiver could not save positions. Receiver and `file receive` were killed, and the next version was sent on another stream. After the restart the old version was in place, in 2 of 2 tries with one order of the streams.

**Cause.** A repeat is put in place again. Within one stream its successor follows it, but not from another.

**Fix.** An extended attribute of the file lists the last 64 sendings of its name. One that has been replaced is not put back.

**Test.** `files/tests/inbox.rs`: `a_file_that_comes_again…`. I saw it fail without the fix.

**Cost.** Three system calls for each file. A file system without such attributes is as before.

**What stays.** Two versions that wait on two streams are put in place in either order, which I reproduced too. Streams share no order and no clock, so the manual says to wait for the first.
