# `--from "$(cat FILE)"` failed for a file of two streams

**Found** by a tester (a model) of the clients, on real processes.

**Cause.** `--from` took one position, though the changelog advised this.

**Fix.** It reads what a position file holds, with the same code.

**Test.** `cli/consumers.rs`: `a_consumer_starts_from_the_position_file_of_two_streams`.
