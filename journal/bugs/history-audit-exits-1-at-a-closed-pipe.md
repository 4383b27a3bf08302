# `audit` exits 1 when its reader has gone

Found by a tester (a model) of the clients and connectors, on real processes of 0.5.0.

**How it showed.** `audit | head` gave an error, where other commands exit 141.

**Cause.** The CSV library's conversion drops an error's kind.

**Fix.** The kind is kept.

**Cost.** None.

**Test.** `test_an_export_whose_reader_has_gone_exits_as_other_commands_do`.
