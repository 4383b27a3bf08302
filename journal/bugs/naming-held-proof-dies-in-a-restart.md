# A proof that was held off died in a restart

**Cause.** A receiver with many others below the same liar waits up to 1.5 s before it sends its proof, and kept the proof only in memory meanwhile. If the others were down, a restart lost the only one.

**Fix.** It saves the proof at once, and holds off only the sending. After a restart it loads the file and offers it, as it does any proof. That costs each such receiver a second write of about 70 KB, once for each liar.

**Test.** `the_only_proof_outlives_a_restart_during_its_hold_off` fails without the fix. A first attempt, which restarted only the receiver, passed without it: the liar was named 2.8 s after its first lie,
seemingly as repairs met the lie again in a relay's store. So the test restarts the relays too.
