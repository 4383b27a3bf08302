# A monitor that restarted logged old alarms as new

Found by a tester (a model) of the mesh, on real processes: "there is no quorum" was logged while all was well.

**Cause.** Nodes repeat an alarm for ten minutes, and the monitor knew only from memory which it had logged.

**Fix.** It keeps each node's last logged event in `data/logged`. A crash can still repeat those of its last 0.2 s.

**Test.** `a_monitor_that_restarts_logs_no_alarm_again_and_still_shows_it`, in `sim/tests/mesh/monitoring.rs`.
