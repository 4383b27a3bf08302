# The C library killed its program

**Found** by a tester (a model) of the clients, on real processes. Consumers died of SIGPIPE when their receiver restarted.

**Cause.** Vectored writes to a socket use `writev`, which has no `MSG_NOSIGNAL`. Rust and Python ignore the signal, and C does not.

**Fix.** The client makes only plain writes, which have that flag.

**Other ways to end a program.** Release builds abort on a panic, and Tokio panics if it cannot start a thread. The C and Python libraries are now built to unwind, so only the call fails. Tokio also panics in an `atexit` handler or a static destructor, where a flush belongs. Such a call now runs on a thread of its own.

**Test.** `crates/c/tests/edges.c`: `outlive_a_broken_connection`, which needs no race, and `finish_at_exit`.

**Cost.** A large gRPC frame takes two writes, or one for each TLS record. The package compiles the client's dependencies twice.
