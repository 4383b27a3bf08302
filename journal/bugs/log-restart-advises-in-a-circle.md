# `log restart` refused, with advice that led back to itself

Found by a tester, on real processes.

**How it showed.** With two lost keepers replaced in `topology.toml`, `log restart` said to "restart the log". And an operator who had given up versions of their own for a colleague's
was told to apply first, which said "Nothing changes". Either way the stream stayed halted.

**Cause.** The file was checked before its era was raised. And the next version skips the numbers in `history/`, which an order may not do, while an unchanged file was never signed.

**Fix.** `log restart` checks the file with that stream's era raised. `sign` and `apply` sign an unchanged file if `history/` has a higher number that was given up.

**A third way,** which the test met in 2 of 18 runs on two cores: a node answers `apply` just before it hands the new version out, so a command straight afterwards saw the old one. `apply` now waits for that.

**Options.** Letting the order skip numbers would have keepers ignore it. Using a number again could put two versions under it.

**Cost.** One version with no changes, which needs the operator's key.

**Tests.** `two_lost_keepers_are_replaced_by_one_order` in `rankcast/tests/cli/retiring.rs`, and `an_operator_who_has_given_up_their_own_versions_can_order_a_restart` in `slips.rs`.

**What the fix broke.** Found by another tester, on real processes. Without a key, `apply` refused a signed version where `history/` had a higher number that was given up, as it wanted to sign it again.
Now it does that only where it has a key. The test is `what_is_signed_is_applied_without_a_key_whatever_numbers_were_given_up`, in `slips.rs`.
