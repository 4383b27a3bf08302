# Batches cross a fork

## The problem

Two operators sign on either side of a cut, and one gives the source a new key. When the cut heals, neither side may take the other's version, and the far side could check nothing that the new key signs.
On real processes a region lost 199 batches in 45 s. The archive then put that off until `keep_s`, and `apply` refused the new key during a split. Neither was a fix: a revocation cannot wait, and only a monitor sees a split.

The cause was that one thing decided both what a node *does* and whose signatures it *believes*. Only the first needs an operator's merge.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Refuse the step | A stolen key must be replaced at once, split or not |
| Hold expiry while a fork is reported | The region still gets no commands, and `keep_mb` ends the hold. A lying relay could report one for ever |
| The source signs with both keys | It has no old key after a rebuild, and must not use it after a revocation |
| Nodes merge by themselves | Ids may have two meanings, and nobody has signed the result |
| **Believe the sources' and keepers' keys of a *rival* version** | The same operators signed it, so it gives no new party any trust |

## What it needs to be safe

- **A relay must not bring back an old key by showing an old version.** A rival is one that cannot give way: its number is at least as high, or ours does not descend from it. "Not an ancestor" was the first idea, and is too weak.
  A version that lost to a higher one is never an ancestor, and would have vouched for its keepers' keys for good.
- **A revocation on either side wins.**
- **Two logs must not both go on.** The far side now hears of a later era under new keys, and its receivers move on to it. Its own source would then acknowledge batches for nobody.
  So a source stops once a rival has overtaken its era, ordered the same one, or revoked its key. The last of these was a loss of its own, the mirror of the first.
- **Only heads and repairs are checked by rivals' keys.** Plans and proofs name one version's hash, so the live path and naming are untouched. Across a fork all comes by repair, as it did with unchanged keys.

A rival crosses each link once, again when the link comes up, and every five minutes. One that brings no key and stops no source goes no further than the fork's edge.
`--despite-split` and its refusal are gone.

## Two orders for one era

[No rule](what-no-log-can-know.md) keeps two sides from choosing the same era. But when they met, nothing noticed unless they had used up ids: the higher version won, and its log went on through the other's numbers.
Now that is a fork, both writers stop, and the merge moves to the next era.

## Measured

In simulation (`sim/tests/mesh/forks.rs`), with the merge 60 s late and no archive, no batch expires. With the receiver two relays beyond the cut, each arrives within 1 s while the fork stands. That holds whichever side is higher,
and with all four keys of the site replaced and revoked. None is lost as those relays restart. One test does it on real processes. Repair across a fork was not timed at full rate.

## What is left

- A link whose one end has a new key stays down across a fork. If it is a region's only way, the cut lasts until the merge. To believe a rival about links would let a relay that this side has shut out come back.
- A side that has revoked the other's operator believes nothing of it, as it looks just like a thief's.
- Receipts, and `verify` with the far side's topology, wait for the merge.

## The design in 0.5.0: forks and merges

For today's rules, see [forks](../docs/topology.md#forks).

Operators who sign from different files make a fork. `apply` refuses to go over a version that its own was not made from.

Across a cut, both sides' versions can come into force. When they meet, the higher wins, unless it would lower or forget an era or give it another order, bring back something that was deleted,
give an id a second meaning, or forget a source's key, a sealed stream's, or that a key was revoked. Nodes then keep their own and raise `topology_fork`, as they do for two topologies of one number.

Until a merge, batches cross by repair. Each side believes the keys of the other's sources and keepers, unless either has revoked them or it does not trust that operator. A link whose one end has a new key stays down.
A source stops if the other side has revoked its key, or ordered a later era or the same one.

`topology sign --merge OTHER.signed` makes a version that both sides accept. It keeps the higher eras with their orders, passes one that both sides ordered, and keeps both sides' sources' keys and revocations. It takes all else from
`topology.toml`, so list the keepers of the side that restarted a log, or restart it again. A node or stream that the other side deleted, or whose id it gave to something else, is added anew.
The command lists those, and such a node needs a copy of `topology.signed` and a restart, and a `takeover` if it was the writer.
If both sides have added nodes, and `sign` or `apply` refuses the merge, leave one side's new nodes out of it, and add them in the next version.
Its key must be an operator's on both sides. If none is, first apply a version on one side that makes the other's key an operator too.
