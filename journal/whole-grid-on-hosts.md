# The whole grid on 54 hosts

**The question.** [A quarter of the grid](quarter-grid-on-hosts.md) keeps up with 500 batches a second. The whole has paths of up to 14 hosts, and 900 receivers that audit one liar and repair from the same keepers.
Does it carry as much, how late is its worst receiver, and does every promise hold there when a host fails? One machine carries under 60 a second of it, so only 54 hosts can say.
