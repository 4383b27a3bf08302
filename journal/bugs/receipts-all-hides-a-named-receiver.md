# `--wait all,receiver-2` confirmed a batch that was not for receiver-2

**Found by** a tester (a model) of the clients, as a lead.

**How it showed.** `publish --to receiver-1 --wait all,receiver-2` exited 0.

**Cause.** With `all`, the addressees took the place of every name.

**Fix.** The other names are checked against the addressees, as they are without `all`. `publish` also checks that before it sends, where it used to commit the batch first.

**Test.** `cli/taken.rs`: `a_receiver_that_is_named_beside_all…`.
