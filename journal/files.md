# Files

A file that was sent in `chunks` and read as `raw` took in whatever else was published meanwhile, and nothing said where it ended, or what it was called.

| design | why, or why not |
| --- | --- |
| hold the stream for one publisher | a gigabyte would hold commands up for minutes |
| a manifest, then bare chunks told apart by publisher | a receiver that restarts in the middle needs a record of its own, in step with its position |
| **each piece has the transfer's id, name, size, hash and its offset** | it costs about 0.2%. The draft is the only state, and writing a piece twice does no harm |

The position moves only after the draft is synced, once a second. The hash is checked by reading the draft back, so a gap, a lost write and a changed piece are one case.
The sender reads the file twice, and withholds the last piece if it has changed.

A crash between the rename and the acknowledgement brings the last pieces again with no draft. Calling that a failure would be untrue, so the verdict then goes by the file that is in place.

On the mesh of `init` and 4 cores, in one run, 100 KB was in place at both receivers after 25 ms. 1 GB took 10.1 s, which is the stream's declared rate, and `receive` peaked at 18 MB.

## Whose reply it is

A receiver has one reply to each batch, so a `subscribe --reply` that got to a file's last piece first made `file send --wait` fail with the file in place. Leaving pieces unanswered in `subscribe` did nothing for programs that use a library.
So the receiver now drops a reply to a piece unless it is from `files`.

| design | why, or why not |
| --- | --- |
| a reply for each consumer | it changes receipts' letters and every client's call |
| refuse the reply with an error | a program that answers every batch would stop at the first file, and take no more commands |
| remember the pieces that were sent | a client repeats its reply across the receiver's restart, which forgets them |
| **read the batch from the log** | it holds across restarts. It is skipped for batches that the consumer was sent since its last piece, which is every usual reply in a stream without files. Its cost was not measured |
