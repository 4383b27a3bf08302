# Sealed streams: keys ride in the topology

**Problem.** Relays may be hostile, and could read every command. So could whoever took a keeper's disk. And the plaintext's hash stood in headers, the log and the history,
which for a short command is as good as the command. Only the chosen options were built. The others were rejected on paper.

## How a receiver gets the key

| option | why or why not |
| --- | --- |
| Wrap each flight's key for every receiver | 230 KB a flight at 9,000. |
| The writer makes a key, and receivers ask for it | A batch outlives its writer, and keepers serve it while no source runs. A failover would wait for 9,000 exchanges. |
| The writer puts wrapped keys in the log | They would need their own expiry and repair, and a new receiver could read nothing until a writer had wrapped it again. |
| **The signer wraps it in the topology** | It changes just when the readers do, and already spreads, lasts on every disk and merges. No new message. A standby or an empty receiver has it from its start. |

The price is that operators can read, which they could arrange anyway by adding a receiver. There is no forward secrecy either: former keys are wrapped under the present one, so that a
receiver with a new key loses no stored batch.

Wrapping is X25519 and AES key wrap, the shape of ECDH-ES, from libraries that we had. With one sender key for all, a copy takes 26 B, where HPKE's would take 64. The sender key is derived from the
wrapped key, so an addition leaves the other copies as they are, and "has anybody left?" is whether the old copies are among the new. No list of former holders is needed, even in a merge.

A higher version used to win a fork. If it lacked a key of the other side, acknowledged batches would become unreadable, so that is now a fork to merge. Until then receivers also take keys from the rival version.

## What is encrypted

Each batch, when it gets its number. Whole generations would save small commands 28 B each, but keepers read publishers and requests inside bundles, and a saved command would disclose its neighbours.
The tag travels beside the batch, so lengths do not change, and the code, repair and proofs never learn of sealing. A batch that is not sealed takes no byte more. A keeper's news takes one.

There is no nonce to keep. Each batch has its own key, from its number and fingerprint, and the cipher is AES-GCM-SIV, so a restored snapshot or a second writer can show at most that two batches are equal.
`verify` gets that one key in the saved header, and encrypts again.

## Retries

The log knew a request by its hash, and a retry now has another ciphertext. So the seal carries a keyed fingerprint of the plaintext.

- Under the first payload key, for good: a removed receiver could test guesses against it.
- Under the present payload key: each removal would break `--resume`, whose digest chains all of a job's fingerprints.
- **Under a key that only sources and operators hold.** It changes only when one of those leaves. A retry is tried under every such key, and none. A digest that spans a change cannot be checked, and is refused.

A source with an old disk could have sent in the clear, or under a removed receiver's key. Keepers now say in which version sealing last changed, and it waits for that.

## Cost

`cargo run --release --example sealing_cost` gives the best of many tries. These are from one core of a busy Zen 5 host, without link-time optimisation.

| batch | at the source, µs | at a receiver | wire bytes a byte in `lab sim`, open and sealed |
| --- | --- | --- | --- |
| 100 B | 0.8 | 0.4 | 35.1 and 35.6 at 50 a second; 2.71 and 3.18 at 20,000 |
| 4,096 B | 3.6 | 1.3 | |
| 49,152 B | 21.5 | 10.9 | 1.58 and 1.58, at 48,000 B |

| receivers | topology, open and sealed | adding one sends | removing one sends | signing |
| --- | --- | --- | --- | --- |
| 900 | 87 and 110 KB | 229 B | 24 KB | 0.06 to 0.12 s |
| 9,000 | 807 and 1,041 KB | 232 B | 234 KB | 0.8 to 1.1 s |

Those are for each sealed stream. In three pairs of `lab run` at 20,000 commands of 100 B a second, sealing added 1.5 to 2.7 µs a batch at the source, and 1.4 to 1.7 at the receiver.
At 500 of 48,000 B it added 40 to 104 µs to a receiver's 270, but keepers, whose work is the same, differed by −62 to 151, so the host was too busy to tell.
The main number has not been measured sealed, and the simulator charges nothing for the cipher. By arithmetic the full load takes a receiver 0.13 of a core more.
AEGIS, as on links, would cut that, but is not safe under a repeated nonce.

## What tests caught

- A receiver's lane outlives a change of its key, so it went on unwrapping with the old one, and waited for good. A test of the command line missed that, as it restarted the receiver. `sealed-through-faults` found it.
- Each version counted as turning sealing on, so an unchanged file never looked unchanged.
- My first eavesdropper heard nothing even on an open stream, since the live feed is mixed. It now listens to repairs too, and must hear the open stream first.

## What the outside check caught

**A loss: a receiver that got a new key beyond a fork read nothing until the merge**, and lost 120 of 643 batches to expiry. The source's side had wrapped the new payload key for its previous key.
Links already accept any key in a node's folder, and unwrapping took only the listed one. The test has four cases: either side rotates the key, and the receiver restarts or not.

| option | covers |
| --- | --- |
| Keep the former key in the lane | The far side rotates, with no restart. |
| Also give it the folder's keys at its start | Both cases with a restart. |
| **Also tell it when the folder changes** | The source's side rotates a running receiver. No topology or neighbour there asks for that key, so a receiver reads its three key files every 5 s. |

**An early receipt: a receiver with no subscriber, or a stalled one, confirmed what it could not read.** So did one whose subscriber had passed the batch with a notice of expiry, which the new tests found.
Capping the receipt at the first unreadable number would have missed that last case. Instead a generation reaches receipts and the history only once its keys are held, and not at all if it expired first.
Dropping it and fetching it again would have been shorter, but would leave a hole in the history of a receiver that delivered it. The check reads each record's head once more, and decrypts nothing. I did not time it.

## Left open

A receiver that only the far side of a fork has added cannot read what the source's side seals under a new key, until the merge. Nor can one that got two new keys there and then restarted.
No signer had both that key and the receiver's. A holder could pass the key on, but then any rival version, a removed operator's too, would undo a removal.
