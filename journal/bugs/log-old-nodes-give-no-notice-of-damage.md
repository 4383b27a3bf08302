# Beside a source or keeper of 0.5.0, a subscriber waits at a batch that has no sound copy

**Open.** Found by a tester (a model), on real processes. Release 0.5.0 alone gives up all that follows the damage.

**How it shows.** An order saves the batches beyond damage at its only survivor. A complete subscriber then stops at the damaged one, with no notice. The batches are kept meanwhile.

**Cause,** by reading. A keeper of 0.5.0 does not say what it holds, so it passes for a holder. A source of 0.5.0 cannot put lost batches in its heads. With an old source the tester's script passed before [salvage waited for the order](log-salvage-without-an-order.md), and we have not found why.

**Why it is left.** Those programs cannot be changed. Taking an old keeper for empty would expire batches that it holds. A tester saw the wait end within a second of upgrading the source. Nobody has run that for a keeper.

**Test.** `from_0_5_a_subscriber_passes_a_damaged_batch_beside_an_old_keeper` is an expected failure.
