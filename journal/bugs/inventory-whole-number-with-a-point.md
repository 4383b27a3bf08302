# `1200.0` under `store_mb` was refused

**Found by** a script that writes files again as people and programs save them. Of 181 variants of both tables, `topology.toml` and `node.toml`, none was misread. A name with a decomposed accent is still refused, with the character shown.

**Cause.** That column had a parser of its own. **Fix.** It uses the other columns'.

**Test.** `a_whole_number_may_be_written_as_an_export_does`. The fix costs nothing.
