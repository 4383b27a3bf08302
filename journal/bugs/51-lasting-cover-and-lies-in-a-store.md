# A colluder under lasting cover, and lies that end in a relay's store, name nobody

**Open.** No fix has been tried.

**Cause, by reading.** A colluder cites packets that its accomplice altered and hides, so it looks like an honest relay behind that accomplice. A relay that decodes for its store corrects errors, and no receiver gets them to audit.

**To try.** With its parents' leaves, an auditor may be able to invert the mix.

**Tests.** `scenarios/failing/second-liar-under-lasting-cover.toml` and `lies-end-in-a-relays-store.toml`.
