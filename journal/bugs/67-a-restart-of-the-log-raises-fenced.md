# A restart of the log raised `fenced`

**How it showed.** After `log restart`, the running source raised `fenced`, though it went on as the writer.

**Cause.** A writer left its epoch for a new era in the same way as for a takeover, which raises the alarm.

**Fix,** in `log/src/writer/claim.rs` (4a0a45f). For a new era it leaves without the alarm, since it claims that era itself.

**Cost.** None.

**Test.** `test_a_restart_of_the_log_does_not_call_its_writer_fenced` in `rankcast/tests/hosts/test_operating.py`.
