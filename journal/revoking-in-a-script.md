# Revoking a source's key in a script

What a thief committed before a revocation is still delivered, unless `log expire` discards it. That should be the operator's stated choice, and at a terminal `apply` used to ask. A script that follows the runbook of 0.5.0 runs `apply --yes`, and can answer nothing.

| option | |
| --- | --- |
| Revoke, deliver, and print how to discard | It is what 0.5.0 promised of that command, and 0.6.0 did. The choice is not stated. |
| **Refuse without `--deliver-revoked`** | Built in 880539ca, and at first undone. The stolen key stayed in force, so the thief could go on publishing. An earlier tester's script of the runbook stopped at its `apply`, on real processes. |
| Revoke, and then exit 1 | Not built. The batches are delivered all the same, and a script stops before the runbook's next step. |
| Revoke, and discard or hold the batches | Not built. It loses or delays the true source's acknowledged batches, which 0.5.0 promised to deliver. Nothing tells those from a thief's. |
| Refuse only from format 6 | Not built. The script then fails on the day of a theft, long after the upgrade that caused it. |

No option does both. The manual of 0.5.0 says that this command line revokes and delivers, and a stated choice means that it must not.

After 0.6.0 we took the break, as part of [one rule for all such choices](giving-up.md). A refusal is loud, and a thief's command that runs is not. The refusal says first that the key is not revoked yet, and then gives both ways on. The question at a terminal went too, so the command does the same everywhere.
