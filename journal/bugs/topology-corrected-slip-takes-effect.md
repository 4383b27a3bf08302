# A mistake that was signed and corrected still took effect

Found by a tester, on real processes.

**How it showed.** A stream's name was misspelt and signed, then put right, signed and applied. The review showed only `era 0 -> 1`. The log was thrown away, and a reader
4 s behind lost 199 acknowledged batches. A receiver that was deleted and put back was cut off, with nothing shown. With a source, publishing halted.

**Cause.** A version is built on the last that was signed, so whatever that lacked gets a new id, and the review compared names. Links, a raised era and a source's
revoked key outlasted their correction in the same way, in every format.

**Fix,** in `rankcast/src/operator/slips.rs`. `apply` and `log restart` refuse any of these that neither the file nor a merge asks for, and name the way back: move the version
in force from `history/` over `topology.signed`. `sign --merge` keeps its other side in `history/`, which excuses just what that side forces. The review lists what is added anew.

**Options.** Building on the version in force unasked needs the key where `apply` runs, and forks the mesh if the slip went to nodes by hand. `sign` cannot refuse, as it does not know
what is in force. Looking for the slip in `history/` misses one that was signed offline. Below format 4 a merge and a slip make the same version, so the merge has to leave a record.

**Wrong guess.** That the very next version needs no check. An era or a revocation is inherited, so the corrected file says the same as the slip, and the slip itself is applied.

**Left.** A slip also leaves its marks among former keys, new keepers and highest rates. Those take nothing away, so they are let through.

**Cost.** One more file for each merge. A merge that adds something anew or brings a higher era is refused where that file is missing, so offline signers carry `history/` too.
No format or protocol changes.

**Tests.** `rankcast/tests/cli/slips.rs`.
