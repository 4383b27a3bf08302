# What an absent subscriber lost was not reported

Found by a tester (a model) of the core, on real processes. A consumer returned after its batches had expired, and its receiver showed no loss.

**Cause.** A resumed subscription was owed only what the receiver had never had. A running receiver has had everything.

**Fix.** A position with a history is owed all that follows it.

**Cost.** Somebody who reads again from an old saved position, after its batches have expired, also puts the receiver in the state `gap`. Nothing tells the two apart.

**Test.** `what_expired_while_a_subscriber_was_away_is_a_loss_once_it_resumes`, in `order/tests/delivery/subscriptions.rs`.
