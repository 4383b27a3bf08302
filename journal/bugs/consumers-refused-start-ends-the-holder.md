# A start that was refused ended the running consumer

**Found by** a tester (a model) of the consumers.

**Cause.** A run took the name at every receiver before any had looked at its streams. `Consume` took it first too.

**Fix.** A receiver checks the starts before it hands the name over. A client asks the receiver that it will read at first, and the others only then.

**Test.** `cli/holders.rs`: `a_start_that_is_refused…`, which was an expected failure. I saw that fail against the earlier build.

**What is left.** A position beyond the head is refused only once the log has answered. That takes a stream in which the name has no position.

**Cost.** A field in `AcknowledgeRequest`. A start with a fallback takes one more round trip. At first it also connected in turn, and a tester (a model) then got a false `silent` at each start over a round trip of 0.48 s. Only that tester's script covers this.
