# "A majority" was counted in four ways

**Found by** a tester (a model) of the log, on real processes of 0.5.0.

**How it showed.** After an order, two keepers of five acknowledged a batch. A keeper and a spare that were cut off expired batches. While three keepers grew to five, a new writer showed `live` and took nothing. `apply` deleted seated keepers through a node that knew no seats.

**Cause.** Each place did its own sum: of the keepers that an order named, of listed keepers with spares, or of listed keepers in place of seats.

**Fix.** There are two counts, both in `wire/src/charter.rs`. `Roll` counts votes, and `Majority` counts the seats' keepers in any run, for expiry and for the stream clock. An era needs a majority of the listed keepers. `apply` deletes no keeper unless some node reports the seats, or that the keeper holds no log. A writer with no stream clock raises `cannot_commit`.

**Tests.** `two_of_five_keepers_acknowledge_nothing_after_an_order_that_names_three`, `a_keeper_and_a_spare_that_are_cut_off_together_expire_nothing`, `a_new_writer_needs_only_its_seats_while_the_list_of_keepers_grows` and `no_keeper_is_deleted_through_a_node_that_knows_no_seats`.

**Cost.** After an order that names three of five, all three are needed until a fourth has a seat. Keepers are deleted only through a monitor or one of the stream's own nodes.
