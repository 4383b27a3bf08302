# A sound disk raised `disk_torn`

**Found by** the developers (models) of 0.5.0, whose changelog lists it.

**How it showed.** A heavy stream's keeper raised it after any kill.

**Cause.** Its last segment is written over an expired one, whose rest looked like a write that was cut short.

**Fix.** The rest passes if it holds an earlier segment's seal, and neither the next entry nor a seal of this segment.

**Tests.** `the_rest_of_an_earlier_segment_raises_no_alarm_if_no_write_was_under_way`.

**Cost.** A torn write that lost both its first and its last block raises no alarm. Nobody was told of that write.
