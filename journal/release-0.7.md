# What was checked before releasing 0.7.0

**The README's first command did not run.** `rankcast-meter` had become the workspace's second program, so `cargo run` refused to choose. No check ran that line. The crate now has `default-run`, and `.ci/package` looks for it.

**The package's build crashed the compiler,** with [some profiles](profile-guided-builds.md#some-profiles-crashed-the-compiler).

**A fixture of 0.7.0 is a copy, and its keepers can tell.** Their segments name the file that they were written to, so a checkout halts like any restored backup. The tests could have hidden that with a switch in the product. They follow the runbook instead:
they restart the log, and all seven stored batches, the job's digest and every consumer's position must survive it. The fixture has no proof of a false copy, and no `kept-…` file.

**An upgrade by the changelog's steps.** A release build of 0.6.0 carried 150 batches of 48,000 B a second, between its own `publish` and two of its `subscribe`. Its ten nodes were replaced one at a time by 7bcd90e3. Then came format 7, and two takeovers.
Both subscribers had all 7,447 batches, exact and once. Format 7 was refused while old nodes ran.

**After both mends.** The README's first command ran on a clean clone of 97379f5d, and every promise held. The profile-guided package of 7bcd90e3 was installed outside the checkout.
It carried 2,000 batches of 48,000 B exactly past a liar, which it named, and its Python client published. Its last build was run by hand, with the profile that had crashed. Only CI installs from a git URL, and it builds unoptimised.
