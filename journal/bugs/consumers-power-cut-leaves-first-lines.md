# After a power cut, a batch's first lines stayed in `subscribe`'s output

**Found** by the model that wrote the repair of output files, from the code.

**Cause.** The note of where a batch of several lines lies was not synced. Without it, the repair kept every whole line.

**Fix.** A run syncs the first such note, which names the machine's boot. After another boot, the file goes back to its length at the last save.

**Test.** `cli/consumers.rs`: `a_power_cut_leaves_no_first_lines…`. It edits the files as a power cut would leave them. No real one was tried.

**Cost.** One more sync in a run.
