# A command operated at another station once its receiver's name was a group's

Suspected by a model that read the code, and reproduced by another on real processes.

**How it showed.** A receiver was removed, and its name given to a group. A command for its station operated at a member's RTU that had the same common address, and was confirmed.

**Cause.** The gateway refused a group only as it started.

**Fix.** A reply counts only if it comes from the receiver that `stations.csv` names. So no other gateway's ticket is ever spent, however recent the change.

**Cost.** None measured.

**Test.** `test_a_station_whose_receivers_name_becomes_a_groups_is_not_commanded_at_a_member`, in `hosts/test_connectors.py`. It was seen to fail without the fix.
