# The lab's liar hid its packets at the full rate

**How it showed.** A change to when a source starts made `scenarios/second-liar-at-the-full-rate-unquarantined.toml` name its second liar after 6.5 s. Without that change it was late or never named on 14 of 16 seeds, and in time on its own.

**Cause.** The first liar is meant to give auditors what it signed. It kept its last 64 lies, which is 0.16 s at that rate, and requests come after 0.28 s. So it was an accomplice, and the scenario passed only when a request happened on a lie that it still had.

**Fix.** It keeps lies for 1 s. It gives up one beyond the last 64 only if the real relay that it wraps answers for the honest emission, so the scenario now tests that relay's hold. All 16 seeds pass. The product did not change.

**Cost.** A liar in the lab holds up to a second of its altered packets.

**The harder form** is covered again by a liar that gives up nothing: [see there](../containing-liars.md#the-labs-eased-liar).
