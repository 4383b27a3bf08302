# An interrupted file's draft blocks its retry

Found by a tester (a model) of the connectors, on real processes of 0.5.0.

**How it showed.** Each retry failed for lack of room, for a day.

**Cause.** On a full disk the growing draft was removed, and the dead one kept.

**Fix.** Drafts that have not grown since this one began, or within 64 pieces, go first.

**What failed.** My first test passed on 0.5.0. Its file fitted the publisher's window, so it was probably all offered before the interruption. With a larger file my first fix failed: it lacked the 64 pieces, and a dead sender's window still commits beside a prompt retry.

**Cost.** On a full disk, a sender that has paused is told to send its file again.

**Test.** `test_an_interrupted_files_draft_gives_way_to_its_retry` in `hosts/test_connectors.py`.
