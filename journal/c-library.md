# The C library

Gateways in substations are mostly written in C. Plain gRPC would leave each of them to write failover, ages and positions again, so the library wraps the Rust client, as Python's does.

- **Calls block, and each handle has one thread.** Acknowledgements and failover must go on between calls. One runtime for the process would never be freed.
- **`rankcast_publish` waits for the commit.** So one handle sends one batch for each commit, which is enough for commands. A pipeline would need a handle for each receipt, and was not built.
- **An event lends its bytes until the next.** There is then nothing for C to free but the two handles.
- **A subscriber reads one stream,** so its position is one string.
- **The header is committed,** and `.ci/c` compares it with what `cbindgen` makes. As a build dependency, that would have been compiled for every build of the workspace.
