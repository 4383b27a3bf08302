# `apply` succeeded while a cut-off writer still sealed under the earlier key

**Found by** a tester (a model) of the operator's tools, on real processes, and in the code by a second reader (a model). The revoked receiver read what was published afterwards.

**Cause.** The check counted only listed keepers, after an earlier one had counted spares without seats. It also passed if every listed source had the version, though a removed one may be the writer.

**Fix.** It counts the seats that the writer reports. With no such writer, it counts the listed keepers and every list of seats that any source or keeper last reported. Where it does not look, as with `--wait 0s` or through a node that is no monitor, it says so.
It no longer fails for a sealed stream that the version adds, or for an old change while the monitor has not heard the log.

**Tests.** Those of `crates/rankcast/src/operator/shutting_out.rs`.

**Cost.** `apply` fails while most keepers are away, even if all sources have the version.
