//! Today's build opens what released builds stored. See `tests/stored/README.md`.

use std::{
    env,
    fs::{self, File},
    path::Path,
};

use rustix::{fs::statfs, process::getuid};

use crate::grid::{Grid, NODES, copy, eventually};

const RELEASES: [&str; 8] = ["0.1.0", "0.2.0", "0.3.0", "df1fb0e", "0.4.0", "0.5.0", "0.6.0", "0.7.0"];
/// The first release whose keepers note their addresses on their disks.
const FIRST_BOUND: usize = 4;
/// The first release whose topology runs as it is.
const OLDEST_LIVE: usize = 6;
/// The first release whose keepers can tell a copy of their files.
const FIRST_BORN: usize = 7;

fn left_by(release: &str) -> Grid {
    let grid = Grid::empty();
    copy(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored").join(release), &grid.path(""));
    grid
}

/// Runs a test on what each release from the `first` on left, made ready as the manual says. It is told if the keepers
/// will see that their files are copies.
fn on_each_from(first: usize, test: impl Fn(&mut Grid, bool)) {
    for (nth, release) in RELEASES.iter().enumerate().skip(first) {
        // Later disks know their addresses, so tests take turns there. Elsewhere they run side by side.
        let turn = env::temp_dir().join(format!("rankcast-stored-{}.lock", getuid().as_raw()));
        let turn = (nth >= FIRST_BOUND).then(|| File::create(turn).unwrap());
        turn.iter().for_each(|turn| turn.lock().unwrap());
        let mut grid = left_by(release);
        if nth < OLDEST_LIVE {
            let address = if turn.is_some() { "127.77.0.1" } else { &grid.address };
            let draft = grid.read("topology.toml").replace("127.77.0.1", address);
            grid.write("topology.toml", format!("format = 7\n{draft}"));
            grid.ok("topology sign");
            for node in NODES.split(' ') {
                fs::copy(grid.path("topology.signed"), grid.path(node).join("topology.signed")).unwrap();
            }
        }
        let is_copy = nth >= FIRST_BORN && keeps_births(&grid.path(""));
        test(&mut grid, is_copy);
    }
}

/// Keepers trust the times at which files were made on ext4, XFS and tmpfs.
fn keeps_births(folder: &Path) -> bool {
    [0xEF53, 0x5846_5342, 0x0102_1994].contains(&statfs(folder).unwrap().f_type)
        && fs::metadata(folder).unwrap().created().is_ok()
}

/// Starts every node, and returns the command that resumes the stored job. Copies need an order, which must keep all they hold.
fn start(grid: &mut Grid, is_copy: bool) -> String {
    grid.start_all();
    if is_copy {
        let order = "log restart north --writer standby-1 --give-up north --yes --all --wait 50s";
        eventually("the alarm", || grid.ok("events monitor").contains("log_diverged"));
        eventually("the order", || grid.run(order, b"").status.success());
    }
    let resend = if is_copy { " --resend" } else { "" };
    format!("publish standby-1 --format lines --id job --resume --timeout 50s{resend}")
}

#[test]
fn a_node_and_the_doctor_say_how_to_leave_an_older_format_and_change_nothing() {
    for grid in RELEASES[..OLDEST_LIVE].iter().copied().map(left_by) {
        let events = grid.read("keeper-1/events.jsonl");
        grid.fails("node keeper-1", "apply `format = 6`");
        let doctor = grid.run("doctor keeper-1", b"");
        assert!(
            !doctor.status.success() && String::from_utf8(doctor.out).unwrap().contains("set `format = 7`")
        );
        assert_eq!(grid.read("keeper-1/events.jsonl"), events);
    }
}

#[test]
fn keys_topologies_events_proofs_and_headers_open() {
    for grid in RELEASES.map(left_by) {
        let topology = grid.read("topology.toml");
        for key in NODES.split(' ').chain(["operator.key"]) {
            assert!(topology.contains(grid.ok(&format!("keygen show {key}")).trim()), "{key}");
        }
        let check = grid.ok("topology check");
        // A format that no node runs is raised to 6, and nothing else changes.
        let changes =
            Vec::from_iter(check.lines().filter(|line| line.trim_start().starts_with(['+', '-', '~'])));
        let is_raised = matches!(changes[..], [only] if only.contains("format") && only.ends_with("-> 6"));
        assert!(is_raised || check.contains("It is signed, as version 3"), "{check}");
        assert_eq!(grid.ok("events monitor --without progress"), grid.read("monitor/events.jsonl"));

        let mut data = fs::read_dir(grid.path("monitor/data")).unwrap().map(|file| file.unwrap().file_name());
        let proof = data.find(|name| name.to_string_lossy().starts_with("proof-")).unwrap();
        let verdict = grid.ok(&format!(
            "proof verify monitor/data/{} --topology history/topology-1.signed",
            proof.display()
        ));
        assert!(verdict.contains("relay relay-1 lied"), "{verdict}");

        for topology in ["history/topology-1.signed", "topology.signed"] {
            let verdict = grid.ok(&format!("verify saved/north-{:020}.batch --topology {topology}", 2));
            assert!(verdict.contains("batch 2 of stream north") && verdict.contains("source-1"), "{verdict}");
        }
    }
}

#[test]
fn signed_progress_opens() {
    // The first release kept none.
    for grid in RELEASES[1..].iter().copied().map(left_by) {
        let events = grid.pipe("events monitor", b"");
        let verdict = String::from_utf8(grid.pipe("proof progress", &events)).unwrap();
        let lines = grid.read("monitor/progress.jsonl").lines().count();
        assert!(lines >= 2 && verdict.starts_with(&format!("verified: {lines} lines")), "{verdict}");
    }
}

#[test]
fn a_mesh_goes_on_from_its_folders() {
    on_each_from(0, |grid, is_copy| {
        let events = grid.read("monitor/events.jsonl");

        // With no neighbour up, the conviction can only come from its own disk.
        grid.start("monitor");
        eventually("the saved proof", || grid.ok("status monitor").contains("relay-1: it signed"));
        grid.kill("monitor");
        let resume = start(grid, is_copy);

        // The keepers remember the takeover, and that this publisher has committed two batches.
        grid.pipe(&resume, b"d\ne\nh\n");
        let all = grid.ok("subscribe receiver-2 --from oldest --stale --count 8 --format raw");
        assert_eq!(all, "abcdefgh");
        assert_eq!(grid.ok("subscribe receiver-1 --position position --count 1"), "c");

        assert!(grid.ok("events monitor --without progress").starts_with(&events));
        for node in NODES.split(' ') {
            let mut events = grid.ok(&format!("events {node}"));
            if is_copy {
                events = events.replace("disk_refilled", "");
            }
            assert!(!events.contains(r#""kind":"disk"#), "{node} found fault with its files: {events}");
        }
    });
}

#[test]
fn a_stored_digest_refuses_a_job_that_began_otherwise() {
    // Earlier releases kept none.
    on_each_from(3, |grid, is_copy| {
        let resume = start(grid, is_copy);
        let run = grid.run(&resume, b"x\ne\nh\n");
        assert!(run.status.code() == Some(1) && run.err.contains("nothing was sent"), "{}", run.err);
        assert!(run.err.contains("differ from those given"), "{}", run.err);
    });
}

#[test]
fn a_stored_high_water_mark_shows_that_the_keepers_have_lost_the_log() {
    // Earlier releases kept none.
    on_each_from(3, |grid, _| {
        // A writer first waits for a relay. That is emptied too, so only the mark can tell.
        for node in ["keeper-1", "keeper-2", "keeper-3", "relay-2"] {
            fs::remove_dir_all(grid.path(&format!("{node}/data"))).unwrap();
            grid.start(node);
        }
        grid.start("source-1");
        eventually("the alarm", || grid.ok("events source-1").contains("log_diverged"));
    });
}

#[test]
fn a_stored_consumer_history_and_address_keep_their_meaning() {
    // Earlier releases had none.
    on_each_from(5, |grid, is_copy| {
        grid.start("monitor");
        let table = grid.ok("audit monitor");
        let passed = Vec::from_iter(table.lines().filter(|row| row.contains(",no,")));
        assert_eq!(table.lines().count(), 1 + 7 * 2);
        assert!(
            matches!(passed[..], [row] if row.starts_with("north,6,") && row.contains("receiver-1")),
            "{table}"
        );
        grid.kill("monitor");
        start(grid, is_copy);
        assert_eq!(grid.ok("subscribe receiver-1 --consumer breakers --stale --count 4 --exec cat"), "cdeg");
    });
}

#[test]
fn shelved_consumers_keep_their_positions() {
    // Earlier releases had no shelf.
    on_each_from(7, |grid, is_copy| {
        assert!(!grid.read("receiver-1/consumers").contains("spare-1\""));
        start(grid, is_copy);
        for spare in 1..=33 {
            let next = grid
                .ok(&format!("subscribe receiver-1 --consumer spare-{spare} --stale --count 1 --exec cat"));
            assert_eq!(next, "b", "spare-{spare}");
        }
    });
}
