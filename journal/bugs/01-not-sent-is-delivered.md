# Batches that were reported "not sent" were delivered

## How it showed

A backup center sent one batch under a publisher's id. The first program then failed over with three batches. All three were
reported not sent, and the second and third were delivered without the first.

## Cause

After reconnecting, both clients offered everything at once. The first batch was refused for its bytes, but its number was in the
log, so those behind it were next in turn. The lone probe that guards against this was skipped when `opened` named the oldest
request.

A twin needed no reconnection. An idle call stayed open at a source through a takeover and a takeover back, while another program
used the id elsewhere.

## Fix

Both clients settle every request whose number the log has before they offer a higher one. A takeover ends every `Publish` call at
that source, so each publisher reads its numbering again. Rule 2 of api.md says the same.

An older source does not end its calls at a takeover. So if a batch is refused for good with others on offer behind it, the clients
report them all as unknown. `upgrade.rs` tests that against a release.

## Cost

One more round trip on a reconnection that finds requests already in the log. Publishers at a source reconnect when it is told to
take over.

## Tests

`no_batch_is_sent_behind_one_whose_number_another_program_took` in Rust and Python, and
`nor_on_a_call_that_stayed_open_while_another_source_was_the_writer`.

## What was not enough

Probing the oldest alone too cures the first case only. If the other program's last batch equals ours and an earlier one differs,
the probe passes and the same happens. The tests have that case.
