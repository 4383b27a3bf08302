# A station that is put back stays refused

Found by a tester (a model) of the connectors' fixes, on real processes.

**How it showed.** Its commands were refused until the gateway restarted.

**Cause.** A source that was cut off called the receiver unknown, and nothing asked again before the next version. That check was part of [my fix](gateway-removed-station-fails-others.md).

**Fix.** Receivers that count as gone are asked about each second.

**Cost.** A call a second for each such receiver.

**Test.** `test_a_station_that_is_put_back_is_reached_though_the_writer_hears_of_that_last`, in `hosts/test_connectors.py`. It fails with this fix switched off. At first it did not, as a standby that answers puts the writer's refusal in doubt. Now the standby takes no new call.
