# `file send` runs out of descriptors

Found by a tester (a model) of the connectors, on real processes of 0.5.0.

**How it showed.** Of 1,100 files, none was sent.

**Cause.** Each stayed open from its check until its turn.

**Fix.** A file is opened again when its turn comes.

**Cost.** A file that is replaced between the two fails the job, as one that is changed does.

**Test.** `test_a_job_may_have_more_files_than_descriptors` in `hosts/test_connectors.py`.
