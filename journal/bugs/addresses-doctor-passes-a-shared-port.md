# `doctor` passed two listeners on one port

**Found by** a tester (a model) of the operator's tools, in the code.

**Cause.** It closed each port before it tried the next. **Fix.** It holds them all, as the node does.

**Test.** `doctor_finds_two_listeners_on_one_port`, in `crates/rankcast/tests/cli/mistakes.rs`. The fix costs nothing.
