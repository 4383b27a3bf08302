# `keygen rotate` as root wrote wherever a node's user pointed it

**How it showed.** With a link in place of `.gitignore`, `sudo rankcast keygen rotate` appended to a file outside the folder.

**Cause.** Root opened names in a folder that the node's user owns, and later set the key's owner by path. `keygen node` did the same with `.gitignore` and the draft of `node.toml`.

**Fix.** Both enter the folder, and root then becomes its owner before it opens anything. That also covers hard links and swapped names, and needs no `chown`. Neither
`.gitignore` nor a draft is opened through a symbolic link, whoever runs the command.

**Cost.** A `.gitignore` that is a symbolic link is refused. Git ignores such a file anyway.

**Tests.** `keygen_follows_no_link_out_of_a_nodes_folder` and, when run as root, `root_makes_a_nodes_keys_with_no_more_rights_than_its_user` in `rankcast/tests/cli/setup.rs`.
