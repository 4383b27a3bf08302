# Bugs of addresses, forks and upgrades that stay open, or were refuted

A model went through the known ones. These are arguments from the code. No fix was built for any.

| what | why |
| --- | --- |
| A subscriber gets a gap for another's batch that expired unread. | Its addressees went with it, and the gap is the true answer "unknown". The log would have to keep each receiver's last batch beyond expiry, and sign that for each who asks. |
| A receiver that only the far side of a fork lists cannot read under the near side's new key. | No signer had both keys. A holder could pass it on, but any rival version would then undo a removal. Halting the source would cost every substation its commands. It reads what is kept once the fork is merged. |
| At format 4 a fork of the log goes unseen once in four million, and receivers of 0.4.0 see none behind a gap. | Those receivers misread any wider hash, and their code cannot change. Raising the format ends it. |
| Clients of 0.4.0 see others' batches as `expired` gaps. | Their code ends at an unknown event or cause, and at a number that no event covers. That leaves only a gap of a known cause, or the batch itself. |
| A sole uplink can withhold everything. | There is no other path. |
| A link stays down if its far end has a new key beyond a fork. | Taking keys from rival versions would let an abandoned one admit a machine. |
| Relays read unsealed streams, and sources and keepers are trusted. A stolen key opens recordings. Addresses hide nothing. A dial-out link can be diverted. Certificates are not checked for revocation, and `/metrics` has no login. A relay's false reports cost time. | None was promised, and each would take a new feature. |
| The packaged unit cannot find the folder `uw-süd`. | systemd escapes the name. `%I` undoes that, but also turns the hyphen of `log-2` into a slash. The folder needs an ASCII name, and `keygen node --name` gives the node its own. |
| Refuted: a monitor takes one key for another when two topologies have one version. | A proof now comes with its topology unless both ends hold the same hash, and convicts a key. No id or version number is compared. |
