//! What becomes of the batches that a stolen key has signed.

use crate::grid::{Grid, eventually};

#[test]
fn a_revoked_sources_batches_are_delivered_until_operators_expire_them() {
    let mut grid = Grid::running();
    grid.publish("stolen sound");
    grid.kill("source-1");
    let key = |arguments: &str| grid.ok(arguments).trim().to_owned();
    let old = key("keygen show source-1");
    std::fs::remove_file(grid.path("source-1/node.key")).unwrap();
    grid.ok("keygen node source-1");
    grid.edit("topology.toml", &old, &key("keygen show source-1"));
    grid.edit("topology.toml", "\nt = 4", &format!("\nt = 4\nrevoked = ['{old}']"));
    assert!(
        grid.ok("topology apply --yes --deliver-revoked --wait 0s")
            .contains("still delivers what was committed")
    );
    eventually("the version to spread", || grid.ok("status receiver-2").contains("topology version 2"));
    grid.ok("takeover standby-1");
    grid.publish("later");
    grid.delivers("receiver-2", "stolen sound later");

    grid.fails("log expire north --before 5 --yes", "nothing was applied");
    eventually("the order", || grid.run("log expire north --before 2 --yes --wait 0s", b"").status.success());
    grid.ok("log expire north --before 1 --yes --wait 0s");
    assert!(grid.read("topology.toml").contains("expire_before = 2"));
    let first = || grid.ok("subscribe receiver-1 --from oldest --format lines --count 1");
    eventually("the first batch to expire", || first() == "sound\n");
    grid.delivers("receiver-1", "sound later");
}

#[test]
fn a_script_must_say_what_becomes_of_a_revoked_sources_batches() {
    let mut grid = Grid::new();
    grid.start("monitor");
    let [old, new] =
        ["show", "rotate"].map(|verb| grid.ok(&format!("keygen {verb} source-1")).trim().to_owned());
    grid.edit("topology.toml", &old, &new);
    grid.edit("topology.toml", "\nt = 4", &format!("\nt = 4\nrevoked = ['{old}']"));
    for command in ["topology apply --yes --give-up north --wait 0s", "topology sign"] {
        grid.fails(command, "add `--deliver-revoked`");
    }
    assert!(grid.ok("status monitor").contains("topology version 1"));
    grid.ok("topology apply --yes --deliver-revoked --wait 0s");
}
