# Acknowledgements, single calls and commands kept an old certificate

**Found** by a tester (a model) of the clients, on real processes. A consumer read on, and none of its 20 commands was confirmed. `subscribe` stayed silent for good.

**Cause.** tonic's channel connects again by itself, with the TLS settings that it was made with. The command line also read its files only once.

**Fix.** The client's own connector makes each TLS connection, from the files as they are then. That covers every call in every language. The command line gives it the files. Paths are made absolute, as a program may change its directory.

**Test.** In `test_tls.py`: `test_a_consumer_acknowledges_and_a_client_calls_under_a_renewed_certificate` and `test_the_subscribe_command_takes_up_a_renewed_certificate`.
