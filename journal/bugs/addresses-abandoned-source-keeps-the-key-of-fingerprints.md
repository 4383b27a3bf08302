# A source or operator that was never admitted could test guesses of sealed commands

**Found by** a tester (a model) of the operator's tools, in the code.

**Cause.** An abandoned version changed only the payload key, so that jobs could resume.

**Fix.** The signer reads the abandoned versions in `history/`, and changes the key of fingerprints too if one of them gave it to somebody new.

**Test.** `a_source_that_only_an_abandoned_version_lists_…`, in `crates/topology/src/sealing/tests.rs`.

**Cost.** After such a version, `--resume` may refuse a job, as after any change of sources.
