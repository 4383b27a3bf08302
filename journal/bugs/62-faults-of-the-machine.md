# Faults of the machine stopped a node that could have worked

| how it showed | cause | fix |
| --- | --- | --- |
| A node exited because one of its links had no address yet. | Any failure to bind was fatal at the start, though not later. | It raises `cannot_listen` and tries each second, if it has another link. Ports for metrics, clients and the console are bound ahead of their address. |
| A relay with a read-only folder exited. | It could not open its event log, or make `api.sock`. | A read-only or full disk raises an alarm. Wrong permissions are still refused, as a mistake in setting up. |
| A keeper on a read-only disk served nothing. | Segments were opened for appending even to read them. | They are then opened only to read. |
| A monitor whose standard error was not read logged no events, and did not stop. | One thread wrote both logs, and was waited for. The client service wrote to standard error too, before a takeover. | Lines go through a bounded queue to a thread of their own, which gets 2 s at the end. |
| A node sent no batch where offload fails with `EINVAL`. | Only `EIO` turned it off. | The datagrams are sent singly, and offload is turned off if that works. |

**Cost.** A mistyped address for metrics, clients or the console now gives an alarm, and no longer stops the start. `doctor` still fails on it.
Without `api.sock`, local clients need a restart once the disk is mended. Lines are dropped while standard error is blocked.

**Tests.** In `crates/rankcast/tests/hosts`: `…runs_on_one_uplink_until_the_other_has_its_address`, `…until_its_metrics_have_their_address`, `…from_a_read_only_folder`,
`…on_a_read_only_disk_serves_what_it_has`, `…standard_error_is_blocked…` and `…offload_fails_with_einval`.
