//! Making a deployment, and starting it.

use std::{
    fs,
    net::UdpSocket,
    os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink},
    process::Command,
};

use rustix::process::Signal;

use crate::grid::{Grid, eventually};

#[test]
fn up_runs_the_deployment_and_stops_it_cleanly() {
    let grid = Grid::new();
    let mut up = grid.spawn("up");
    up.prints("10 nodes are up");
    grid.fails("up", "running already");
    grid.publish("a b");
    grid.delivers("receiver-2", "a b");
    up.signal(Signal::INT);
    assert!(up.wait().success());
    assert!(!grid.path("source-1/api.sock").exists());

    let mut up = grid.spawn("up");
    up.prints("10 nodes are up");
    grid.publish("c");
    grid.delivers("receiver-1", "a b c");
    up.signal(Signal::KILL);
    eventually("the orphans to stop", || !grid.path("source-1/api.sock").exists());
}

#[test]
fn a_node_of_any_role_ends_with_success_when_told_to() {
    let grid = Grid::new();
    for name in ["source-1", "standby-1", "keeper-1", "relay-1", "receiver-1", "monitor"] {
        let mut node = grid.spawn(&format!("node {name}"));
        eventually("its socket", || grid.path(&format!("{name}/api.sock")).exists());
        node.signal(Signal::TERM);
        assert!(node.wait().success(), "{name}");
    }
}

#[test]
fn a_node_that_cannot_start_says_why() {
    let mut grid = Grid::new();
    grid.fails("init .", "not empty");
    grid.fails("node history", "has no node.toml");

    let address = grid
        .read("topology.toml")
        .split("address = \"")
        .nth(1)
        .unwrap()
        .split('"')
        .next()
        .unwrap()
        .to_owned();
    let _taken = UdpSocket::bind(address).unwrap();
    grid.fails("node relay-1", "already in use");
    grid.fails("up", "relay-1 did not start");
    assert!(!grid.path("relay-2/api.sock").exists());

    grid.start("receiver-1");
    grid.fails("node receiver-1", "in use by a running node");
    assert!(grid.path("receiver-1/api.sock").exists());

    fs::remove_file(grid.path("relay-2/node.key")).unwrap();
    grid.fails("node relay-2", "is missing");
    grid.edit("monitor/node.toml", "[api]", "[api]\npublsh = []");
    grid.fails("node monitor", "publsh");
    grid.edit("source-1/node.toml", "self", "everyone");
    grid.fails("node source-1", "cannot grant to \"everyone\"");
    grid.edit("source-1/node.toml", "everyone", "user:no-such-user");
    grid.fails("node source-1", "does not know");
    grid.edit("source-1/node.toml", "user:no-such-user", "cert:ems.test");
    grid.fails("node source-1", "no [api.tls]");
}

#[test]
fn keys_are_private_and_never_overwritten() {
    let grid = Grid::new();
    let public = grid.ok("keygen node spare");
    assert_eq!(grid.ok("keygen show spare"), public);
    for key in ["operator.key", "spare/node.key"] {
        assert_eq!(fs::metadata(grid.path(key)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    grid.fails("keygen node spare", "never overwritten");
    grid.fails("keygen operator operator.key", "never overwritten");
    assert_eq!(grid.ok("keygen show spare"), public);
}

#[test]
fn a_key_that_cannot_be_written_is_not_in_the_way_of_the_next() {
    let grid = Grid::empty();
    grid.ok("keygen node spare");
    let mut limited = Command::new("sh");
    limited.args(["-c", "trap '' XFSZ; ulimit -f 0; exec \"$0\" keygen rotate spare"]).arg(&grid.binary);
    let said = String::from_utf8(limited.current_dir(grid.path("")).output().unwrap().stderr).unwrap();
    assert!(said.contains("node.key.next") && said.contains("too large"), "{said}");
    grid.ok("keygen rotate spare");
}

#[test]
fn keygen_follows_no_link_out_of_a_nodes_folder() {
    for (command, link) in [("rotate", ".gitignore"), ("node", ".gitignore"), ("node", ".node.toml.new")] {
        let grid = Grid::empty();
        fs::create_dir(grid.path("ridge")).unwrap();
        if command == "rotate" {
            grid.write("ridge/node.toml", "name = 'ridge'");
        }
        grid.write("outside", "kept");
        symlink(grid.path("outside"), grid.path("ridge").join(link)).unwrap();
        grid.fails(&format!("keygen {command} ridge"), "symbolic links");
        assert_eq!(grid.read("outside"), "kept");
    }
}

#[test]
fn the_doctor_finds_a_restored_log_that_only_root_can_read() {
    let (grid, user) = (Grid::new(), Some(54_321));
    let (folder, segment) = (grid.path("keeper-1"), grid.path("keeper-1/data/log-restored"));
    fs::create_dir_all(folder.join("data")).unwrap();
    let files = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path());
    // Only root can give a folder away.
    if files.chain([folder.clone()]).any(|path| chown(path, user, user).is_err()) {
        return;
    }
    let report = || String::from_utf8(grid.run("doctor keeper-1", b"").out).unwrap();
    fs::write(&segment, "").unwrap();
    fs::set_permissions(&segment, fs::Permissions::from_mode(0o600)).unwrap();
    assert!(report().contains("the folder's owner cannot read it"));
    for mode in [0o640, 0o644] {
        fs::set_permissions(&segment, fs::Permissions::from_mode(mode)).unwrap();
        assert!(report().contains("data/log-restored"), "{mode:o}");
    }
    chown(&segment, user, user).unwrap();
    fs::create_dir(folder.join("data/lost+found")).unwrap();
    fs::set_permissions(folder.join("data/lost+found"), fs::Permissions::from_mode(0o700)).unwrap();
    assert!(!report().contains("the folder's owner cannot"));
}

#[test]
fn and_one_that_its_keeper_cannot_write_to() {
    let (grid, user) = (Grid::new(), Some(54_321));
    let (folder, data) = (grid.path("keeper-1"), grid.path("keeper-1/data"));
    let files = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path());
    // Only root can give a folder away.
    if files.chain([folder.clone()]).any(|path| chown(path, user, user).is_err()) {
        return;
    }
    let report = || String::from_utf8(grid.run("doctor keeper-1", b"").out).unwrap();
    fs::create_dir(&data).unwrap();
    fs::set_permissions(&data, fs::Permissions::from_mode(0o755)).unwrap();
    assert!(report().contains("the folder's owner cannot write to it. Run `chown"));
    let segment = data.join("log-restored");
    fs::write(&segment, "").unwrap();
    [&data, &segment].iter().for_each(|path| chown(path, user, user).unwrap());
    fs::set_permissions(&segment, fs::Permissions::from_mode(0o400)).unwrap();
    assert!(report().contains("the folder's owner cannot write to it. Run `chmod"));
    fs::set_permissions(&segment, fs::Permissions::from_mode(0o600)).unwrap();
    assert!(!report().contains("the folder's owner cannot"));
}

#[test]
fn root_makes_a_nodes_keys_with_no_more_rights_than_its_user() {
    let (grid, user) = (Grid::empty(), 54_321);
    fs::create_dir(grid.path("ridge")).unwrap();
    // Only root can give a folder away, and only root has rights to give up.
    if chown(grid.path("ridge"), Some(user), Some(user)).is_err() {
        return;
    }
    grid.ok("keygen node ridge");
    grid.ok("keygen rotate ridge");
    for file in ["ridge/node.key", "ridge/node.key.next"] {
        assert_eq!(fs::metadata(grid.path(file)).unwrap().uid(), user);
    }
    grid.write("outside", "kept");
    ["ridge/node.key.next", "ridge/.gitignore"]
        .iter()
        .for_each(|file| fs::remove_file(grid.path(file)).unwrap());
    fs::hard_link(grid.path("outside"), grid.path("ridge/.gitignore")).unwrap();
    grid.fails("keygen rotate ridge", "Permission denied");
    assert_eq!(grid.read("outside"), "kept");
}

#[test]
fn a_certificate_that_is_signed_as_the_manual_says_can_sign_no_other() {
    let (grid, manual) = (Grid::empty(), include_str!("../../../../docs/deploying.md"));
    let command =
        |word| manual.lines().find(|line| line.starts_with("openssl") && line.contains(word)).unwrap();
    let succeeds = |line: &str| {
        Command::new("sh").args(["-c", line]).current_dir(grid.path("")).output().unwrap().status.success()
    };
    let request = command("subjectAltName");
    for line in [
        command("grid-ca"),
        &format!("{request} -addext basicConstraints=critical,CA:TRUE"),
        command("-CAkey"),
        "openssl verify -CAfile ca.pem -verify_hostname ridge -verify_ip 10.4.0.7 tls.pem",
        &request.replace("tls.", "forged.").replace("ridge", "ems.north"),
        "openssl x509 -req -in forged.csr -CA tls.pem -CAkey tls.key -out forged.pem",
    ] {
        assert!(succeeds(line), "{line}");
    }
    assert!(!succeeds("openssl verify -CAfile ca.pem -untrusted tls.pem forged.pem"));
}

#[test]
fn a_version_number_is_never_signed_twice() {
    let grid = Grid::new();
    grid.edit("topology.toml", "rate = 2000", "rate = 1000");
    grid.ok("topology sign");
    let second = fs::read(grid.path("topology.signed")).unwrap();
    fs::copy(grid.path("history/topology-1.signed"), grid.path("topology.signed")).unwrap();
    grid.edit("topology.toml", "rate = 1000", "rate = 1500");
    grid.fails("topology sign", "has gone back to version 1");
    assert!(fs::read(grid.path("history/topology-2.signed")).unwrap() == second);
}

#[test]
fn a_signing_that_is_cut_short_at_either_file_can_be_repeated() {
    for draft in [".topology.signed.new", "history/.topology-2.signed.new"] {
        let grid = Grid::new();
        grid.edit("topology.toml", "rate = 2000", "rate = 1000");
        fs::create_dir(grid.path(draft)).unwrap();
        grid.fails("topology sign", "Is a directory");
        fs::remove_dir(grid.path(draft)).unwrap();
        grid.ok("topology sign");
        let [signed, kept] =
            ["topology.signed", "history/topology-2.signed"].map(|it| fs::read(grid.path(it)).unwrap());
        assert!(signed == kept);
    }
}

#[test]
fn a_topology_is_checked_before_it_is_signed() {
    let grid = Grid::new();
    assert!(grid.ok("topology sign").contains("signed, as version 1"));
    grid.edit("topology.toml", "\nt = 4", "\nt = 40");
    grid.fails("topology sign", "topology.toml:6: t is 40");
    grid.edit("topology.toml", "\nt = 40", "\nt = 3");
    assert!(grid.ok("topology check").contains("t 4 -> 3"));
    grid.ok("keygen operator stranger.key");
    grid.fails("topology sign --key stranger.key", "not an operator");
    assert!(grid.ok("topology sign").contains("Signed version 2"));
    assert!(grid.path("history/topology-1.signed").exists());
}

#[test]
fn a_check_says_who_would_lose_n_minus_1_or_capacity() {
    let grid = Grid::new();
    assert!(!grid.ok("topology check").contains('!'));
    let text = grid.read("topology.toml");
    let tables: Vec<_> = text.split("\n\n").filter(|table| !table.contains("receiver-1--relay-2")).collect();
    grid.write("topology.toml", tables.join("\n\n"));
    let report = grid.ok("topology check");
    assert!(report.contains("- link receiver-1--relay-2"), "{report}");
    assert!(report.contains("north: receiver-1 would lose N-1, and hang on relay-1"), "{report}");

    grid.edit("topology.toml", "\"receiver-1--relay-1\"", "\"spur\"\ncapacity_mbit = 10");
    let report = grid.ok("topology check");
    assert!(
        report.contains("north: receiver-1 cannot be served, for lack of capacity on link spur"),
        "{report}"
    );
}

#[test]
fn helpers_for_people_and_scripts_print_what_they_promise() {
    let grid = Grid::new();
    assert!(grid.ok("completions bash").contains("subscribe"));
    grid.ok("man pages");
    assert!(grid.read("pages/rankcast-topology-apply.1").contains("via"));
    let report: serde_json::Value = serde_json::from_str(&grid.ok("bench codec --json")).unwrap();
    for field in ["encode_us", "recode_us", "decode_clean_us", "decode_rank_t_us"] {
        assert!(report[field].is_f64() && report["default_shape"][field].is_f64(), "{field}");
    }
}

#[test]
fn plan_reports_the_highest_rate_and_names_the_cut_above_it() {
    let grid = Grid::with_rate(100);
    assert!(grid.ok("plan").contains("No link's capacity limits the rates."));
    let cap = |mbit: u32| {
        let link = "name = \"receiver-1--";
        let lines = grid.read("topology.toml");
        let uncapped =
            lines.lines().filter(|line| !line.starts_with("capacity_mbit")).collect::<Vec<_>>().join("\n");
        grid.write("topology.toml", uncapped.replace(link, &format!("capacity_mbit = {mbit}\n{link}")));
    };
    cap(100);
    let report: serde_json::Value = serde_json::from_str(&grid.ok("plan --json")).unwrap();
    assert!((290..320).contains(&report["streams"][0]["highest_rate"].as_u64().unwrap()), "{report}");
    cap(10);
    grid.fails("plan", "cannot reach receiver-1 at the declared rates: widen receiver-1--relay-1");
}

#[test]
fn plan_fails_exactly_when_it_says_that_the_rates_do_not_fit() {
    let grid = Grid::with_rate(100);
    // At this loss, 4 batches a second reach the receiver only over an overloaded link.
    let draft = grid.read("topology.toml").replace("loss = 0.01", "loss = 0.02");
    let mut verdicts = Vec::new();
    for (node, batch_bytes) in [("receiver-1--", 200), ("receiver-1--", 1000), ("standby-1--relay", 1000)] {
        let link = format!("name = \"{node}");
        let narrow = draft.replace(&link, &format!("capacity_mbit = 0.5\n{link}"));
        let narrow = narrow.replace("batch_bytes = 48000", &format!("batch_bytes = {batch_bytes}"));
        for rate in (4..=64).step_by(3) {
            grid.write("topology.toml", narrow.replace("rate = 100", &format!("rate = {rate}")));
            let run = grid.run("plan --json", b"");
            let report: serde_json::Value = serde_json::from_slice(&run.out).expect(&run.err);
            let fits = report["headroom"].as_f64().is_none_or(|headroom| headroom >= 1.0);
            assert_eq!(run.status.success(), fits, "{rate} a second over {node}: {}", run.err);
            if node.starts_with("receiver") {
                let review = grid.ok("topology check");
                let warns = review.contains("cannot be served") || review.contains("does not fit");
                assert_eq!(warns, !fits, "{rate} a second: {review}");
            }
            verdicts.push(fits);
        }
    }
    assert!(verdicts.contains(&true) && verdicts.contains(&false));
}

#[test]
fn the_doctor_finds_settings_that_the_node_would_not_start_with() {
    let grid = Grid::with_rate(1);
    let tls =
        "[api.tls]\nlisten = '127.0.0.1:0'\ncertificate = 'a.pem'\nkey = 'node.toml'\nclient_ca = 'ca.pem'";
    for (settings, causes) in [
        ("[console]\nlisten = '0.0.0.0:0'", &["only with TLS and a login"][..]),
        ("[api]\noperate = ['user:nobody-of-this-name']", &["nobody-of-this-name"]),
        (tls, &["a.pem, which [api.tls] names", "every user can read it"]),
    ] {
        grid.write("monitor/node.toml", format!("name = 'monitor'\n{settings}"));
        fs::set_permissions(grid.path("monitor/node.toml"), fs::Permissions::from_mode(0o644)).unwrap();
        let report = grid.run("doctor monitor", b"");
        let found = String::from_utf8(report.out).unwrap();
        assert!(!report.status.success() && causes.iter().all(|cause| found.contains(cause)), "{found}");
    }
}
