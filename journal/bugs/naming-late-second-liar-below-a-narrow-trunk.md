# A second liar that begins late, below a narrow trunk, goes unnamed

Found by a tester, on real processes. df1fb0e does not name it either.

**How it shows.** A trunk below a liar has twice the stream's bytes. The relay at its other end begins to lie 20 s later, and 126 lies in 25 s name nobody. With no cap it is named in 0.06 s.

**Cause,** by reading. Inquiries into it while it was honest spend the burst of 1 MB, and auditors then compete for [5% of the trunk](30-junk-answers-starve-repair.md).

**Test.** `scenarios/late-second-liar-below-a-narrow-trunk.toml`.

**Mended,** and that reading was wrong. The liar kept to no share, so its answers queued on the trunk until every one came late. [A window](../containing-liars.md#a-window-for-inquiries) bounds that queue.
