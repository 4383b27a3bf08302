# A node went on from a snapshot of its memory

**Found by** the developers (models) of 0.5.0, who listed it as a limit.

**How it showed.** A keeper voted as if it had forgotten nothing, where [no peer could tell](16-restored-memory.md). Any node that resumed twice used its links' nonces twice.

**Cause.** Nothing in a snapshot shows that it is one. Only the hypervisor knows.

**Fix.** A node reads `vm_generation_counter` from `/dev/vmclock0` at each round, and between sealing datagrams and sending them. Once it has changed, the node sends nothing more on any link, and executes itself anew. That gives it a new run, new link keys and new seeds by the one path that every test covers.

| option | why not |
| --- | --- |
| VMGenID's uevent | Linux had it only in 6.8, and it comes after the machine has run again |
| the kernel's log line on a fork | It needs a privilege, and comes as late |
| a new run and new keys within the process | Each holder of a seed or a nonce would need a path of its own |

**Test.** `hosts/test_snapshots.py`, where a file stands in for the device. We had no hypervisor to restore, so the device's layout rests on its header, and the unit's access to a real one is untried.

**What is left.** The counter needs Linux 7.0 and a hypervisor that offers it. Elsewhere the [argument](../what-no-log-can-know.md) holds, with its two expected failures. [Two rules against it](../restored-disks-and-memory.md) were built, and cost ordinary faults too much.

**Cost.** On such machines, one more system call for each round and each send. A machine that is saved and loaded once restarts its nodes too. An embedded receiver only stops, and its program must start it again.
