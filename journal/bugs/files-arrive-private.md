# A file arrived readable only by the connector

Found by a tester (a model) of the clients, on real processes. It was a regression from our fix that keeps a replaced file's rights.

**How it showed.** An importer took version 1 out of the inbox while version 2 was on its way. Version 2 was confirmed with mode 0600.

**Cause.** A draft that is to replace a file is private until it takes that file's rights, and the file had gone.

**Fix.** It then takes the rights that a new file gets in that folder, from an empty one that is made for the purpose. If the disk has no room for that, it stays private.

**Test.** `a_file_whose_former_one_is_taken_away_meanwhile_has_the_rights_of_a_new_file`. Only the tester's script was seen to fail without the fix.
