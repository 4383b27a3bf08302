//! `rankcast lab`, with real processes.

use std::{
    fs,
    path::Path,
    process::{Child, Command, Output, Stdio},
    thread::sleep,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use rankcast_lab::records::{Got, Records};
use rankcast_node::folder::{read_topology, write_topology};
use rankcast_topology::{Mesh, Sample, Topology, Verified};
use rustix::process::Signal;
use serde_json::Value;
use tempfile::tempdir;

use crate::grid::{Running, eventually};

const SMALL: &str = "--relays 3 --receivers 3 --size 4000";

/// Starts `rankcast lab WORDS` in `folder`, which is its temporary folder too.
fn start(folder: &Path, words: &str) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rankcast"));
    command.arg("lab").args(words.split_whitespace()).current_dir(folder).env("TMPDIR", folder);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn lab(folder: &Path, words: &str) -> Output {
    start(folder, words).wait_with_output().unwrap()
}

#[track_caller]
fn summary(output: &Output, status: i32) -> Value {
    let [out, err] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert_eq!(output.status.code(), Some(status), "{out}{err}");
    serde_json::from_str(&out).unwrap()
}

fn has(file: &Path, text: &str) -> bool {
    fs::read_to_string(file).is_ok_and(|all| all.contains(text))
}

/// How many processes run in this folder.
fn processes(folder: &Path) -> usize {
    let folders =
        fs::read_dir("/proc").unwrap().filter_map(|entry| fs::read_link(entry.ok()?.path().join("cwd")).ok());
    folders.filter(|cwd| *cwd == folder.canonicalize().unwrap()).count()
}

#[test]
fn a_liar_is_corrected_and_named_and_the_records_check_again() {
    let folder = tempdir().unwrap();
    let words = format!("run {SMALL} --duration 3 --loss 0.01 --liars 1 --no-quarantine --out out --json");
    let ran = summary(&lab(folder.path(), &words), 0);
    assert_eq!((&ran["offered"], &ran["delivered"], &ran["nodes"]), (&60.into(), &180.into(), &11.into()));
    assert_eq!(ran["named"][0]["relay"], ran["liars"][0].as_str().unwrap());
    for figure in
        ["/corrected", "/cpu_us_per_batch/keeper", "/max_rss_mb/relay", "/wire_bytes_per_delivered_byte"]
    {
        assert!(ran.pointer(figure).and_then(Value::as_f64) > Some(0.0), "{figure} in {ran}");
    }
    assert_eq!(summary(&lab(folder.path(), "check out --json"), 0), ran);

    let log = folder.path().join("out/nodes/receiver1/received.jsonl");
    fs::write(&log, fs::read_to_string(&log).unwrap().replacen("\"len\":4000", "\"len\":3999", 1)).unwrap();
    assert_eq!(summary(&lab(folder.path(), "check out --json"), 1)["wrong"], 1);
}

#[test]
fn a_monitors_proof_verifies_offline_and_only_for_those_who_trust_its_operator() {
    let folder = tempdir().unwrap();
    let ran =
        summary(&lab(folder.path(), &format!("run {SMALL} --duration 2 --liars 1 --out out --json")), 0);
    let records = folder.path().join("out/nodes/monitor1");
    let mut files =
        fs::read_dir(&records).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
    let proof = files.find(|name| name.starts_with("proof-")).unwrap();
    let verify = |words: String| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rankcast"));
        let output =
            command.args(["proof", "verify"]).args(words.split(' ')).current_dir(&records).output().unwrap();
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    let (verified, said) = verify(proof.clone());
    assert!(
        verified && said.contains(&format!("relay {} lied", ran["liars"][0].as_str().unwrap())),
        "{said}"
    );
    let operator = said.split_whitespace().nth_back(1).unwrap();
    assert!(verify(format!("{proof} --operator {operator}")).0);

    // A former operator's key may be a thief's, who gave the liar's key an honest relay's name.
    let then = read_topology(&records.join("topology.signed")).unwrap();
    let (liar, next) = (then.node_named(ran["liars"][0].as_str().unwrap()).unwrap(), Sample::key("next"));
    let mut now =
        Topology { signer: next.public(), operators: vec![next.public()], ..Topology::clone(&then) };
    now.additions.past.former_operators.insert(then.signer);
    now.nodes.get_mut(&liar).unwrap().name = "true-name".into();
    for (key, holds, told) in [
        (then.nodes[&liar].key, true, "verified: relay true-name lied"),
        (Sample::key("another").public(), false, "no relay has the key"),
    ] {
        now.nodes.get_mut(&liar).unwrap().key = key;
        write_topology(&records.join("now"), &Mesh::new(Verified::sign(now.clone(), &next))).unwrap();
        let (verified, said) = verify(format!("{proof} --topology now"));
        assert!(verified == holds && said.contains(told), "{said}");
    }

    let mut damaged = fs::read(records.join(&proof)).unwrap();
    *damaged.last_mut().unwrap() ^= 1;
    fs::write(records.join("damaged"), damaged).unwrap();
    fs::remove_file(records.join("topology.signed")).unwrap();
    for (words, cause) in [
        (format!("{proof} --operator {}", "11".repeat(32)), "not a given operator key"),
        (format!("damaged --operator {operator}"), "does not hold"),
        ("events.jsonl".into(), "not a rankcast proof"),
        (proof, "say whom to trust"),
    ] {
        let (verified, said) = verify(words);
        assert!(!verified && said.contains(cause), "{said}");
    }
}

#[test]
fn every_kind_of_fault_is_survived() {
    let folder = tempdir().unwrap();
    let scenario = "duration = 5\ngenerate = { standbys = 1 }\nfault = [
        { kind = 'restart', nodes = 'source1-keeper1', at = 1, disk = 0.5 },
        { kind = 'restart', nodes = 'receiver1', at = 1, disk = 'empty' },
        { kind = 'pause', nodes = 'relay1', at = 1, for = 1 },
        { kind = 'partition', nodes = 'receiver2', at = 1.5, for = 1, one_way = true },
        { kind = 'degrade', nodes = 'relay2', at = 2, for = 1, loss = 0.1, jitter_ms = 2, capacity_mbit = 50 },
        { kind = 'clock-step', nodes = '*', at = 2, seconds = -3600 },
        { kind = 'rotate-key', nodes = 'relay3', at = 2.5 },
        { kind = 'kill', nodes = 'source1', at = 3, on_ack = 'source1' },
        { kind = 'takeover', nodes = 'source1-standby1', at = 3, on_ack = 'source1', after = 0.1 },
    ]";
    fs::write(folder.path().join("faults.toml"), scenario).unwrap();
    let ran = summary(&lab(folder.path(), &format!("run faults.toml {SMALL} --json")), 0);
    assert_eq!((&ran["acknowledged"], &ran["delivered"]), (&100.into(), &300.into()), "{ran}");
    assert!(ran["takeover_s"].is_f64() && ran["repaired"].as_u64() > Some(0), "{ran}");
}

#[test]
fn a_slow_reader_and_a_starved_node_are_held_back_in_both_kinds_of_run() {
    let folder = tempdir().unwrap();
    let scenario = r#"
        duration = 3
        traffic = { rate = 100, size = 48000 }
        node = [
            { name = "hq", role = "source" }, { name = "oak", role = "relay" }, { name = "starved", role = "receiver" },
            { name = "shared", role = "receiver", slow_readers = [{ rate = 10 }] },
        ]
        link = [{ ends = ["hq", "oak"] }, { ends = ["oak", "starved"] }, { ends = ["oak", "shared"] }]
        fault = [{ kind = "starve", nodes = "starved", cpu_share = 0.002, at = 0, for = 3 }]
    "#;
    fs::write(folder.path().join("slow.toml"), scenario).unwrap();
    for kind in ["run", "sim"] {
        summary(&lab(folder.path(), &format!("{kind} slow.toml --out {kind} --json")), 0);
        let records = Records::read(&folder.path().join(kind)).unwrap();
        let batches_by = |node: &str, reader, seconds: i64| {
            let lines = records.received[node].iter().filter(|line| line.what.reader == reader);
            let lines =
                lines.filter(|line| line.at - records.manifest.zero < seconds.saturating_mul(1_000_000));
            lines.filter(|line| matches!(line.what.got, Got::Batch { .. })).count()
        };
        for (node, reader) in [("shared", 1), ("starved", 0)] {
            assert!(batches_by(node, reader, 3) < 150, "{kind}: {node} was not held back");
            assert_eq!(batches_by(node, reader, i64::MAX), 300, "{kind}: {node}");
        }
    }
}

#[test]
fn nothing_is_left_behind_however_the_lab_ends() {
    for signal in [Signal::INT, Signal::KILL] {
        let (folder, out) = (tempdir().unwrap(), tempdir().unwrap());
        let scenario = out.path().join("pause.toml");
        fs::write(&scenario, "duration = 600\nfault = [{ kind = 'pause', nodes = 'relay1', at = 0 }]")
            .unwrap();
        let mut lab = Running(start(
            folder.path(),
            &format!("run {} {SMALL} --out {}", scenario.display(), out.path().display()),
        ));
        eventually("the pause", || has(&out.path().join("faults.jsonl"), "pause"));
        assert!(processes(folder.path()) > 11);
        lab.signal(signal);
        assert!(!lab.wait().success());
        eventually("all to go", || {
            processes(folder.path()) + fs::read_dir(folder.path()).unwrap().count() == 0
        });
    }
}

#[test]
fn hosts_merge_their_records_although_one_is_killed_and_started_again() {
    let folder = tempdir().unwrap();
    let start_at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 3;
    // Block 255 of loopback is one that labs on a single host never take.
    let own = std::process::id() % 250;
    let homes = [0, 1].map(|host| folder.path().join(format!("host{host}")));
    homes.iter().for_each(|home| fs::create_dir(home).unwrap());
    let host = |host: usize| {
        let hosts =
            format!("--hosts 127.255.{own}.1,127.255.{own}.2 --host {host} --start {start_at} --drain 12");
        start(&homes[host], &format!("run {SMALL} --duration 3 {hosts} --out ../out/{host}"))
    };
    let mut labs = vec![host(0), host(1)];
    let publishes = |host: usize| {
        has(&folder.path().join(format!("out/{host}/nodes/source1/published-source1.jsonl")), "acknowledged")
    };
    eventually("an acknowledgement", || publishes(0) || publishes(1));
    let cut = usize::from(publishes(1));
    let (mut doomed, steady) = (labs.remove(cut), labs.remove(0));
    doomed.kill().unwrap();
    doomed.wait().unwrap();
    // The outage lasts a second at least.
    sleep(Duration::from_secs(1));
    // A process has left its folder a moment before its sockets close.
    let bound = format!(" {:08X}:", u32::from_ne_bytes([127, 255, own as u8, cut as u8 + 1]));
    eventually("its nodes to go", || processes(&homes[cut]) == 0 && !has(Path::new("/proc/net/udp"), &bound));
    for lab in [host(cut), steady] {
        let output = lab.wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    let merged = summary(&lab(folder.path(), "check out --json"), 0);
    assert_eq!((&merged["acknowledged"], &merged["delivered"]), (&60.into(), &180.into()), "{merged}");
    assert!(has(&folder.path().join(format!("out/{cut}/faults.jsonl")), "kill"));
    assert_eq!(lab(folder.path(), "check out/0").status.code(), Some(2));
}

#[test]
fn hosts_wait_for_each_other_and_a_publisher_follows_a_standby_off_a_stopped_host() {
    let folder = tempdir().unwrap();
    let faults = r#"fault = [
        { kind = "stop", nodes = "@host:source1", at = 1, for = 4 },
        { kind = "takeover", nodes = "source1-standby1", at = 1.2 },
        { kind = "apply-topology", nodes = "source1-standby1", at = 2 },
    ]"#;
    fs::write(folder.path().join("s.toml"), faults).unwrap();
    let hosts =
        Vec::from_iter((11..16).map(|host| format!("127.255.{}.{host}", std::process::id() % 250))).join(",");
    let words = format!("run s.toml {SMALL} --standbys 1 --duration 4 --drain 12 --hosts {hosts}");
    let labs = Vec::from_iter(
        (0..5).map(|host| start(folder.path(), &format!("{words} --host {host} --out out/{host}"))),
    );
    for lab in labs {
        let output = lab.wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    let merged = summary(&lab(folder.path(), "check out --json"), 0);
    assert_eq!((&merged["acknowledged"], &merged["delivered"]), (&80.into(), &240.into()), "{merged}");
    for figure in ["/clock_error_ms", "/bare_udp_ms/p50", "/hosts/4/cpu_share"] {
        assert!(merged.pointer(figure).and_then(Value::as_f64) > Some(0.0), "{figure} in {merged}");
    }
}

#[test]
fn bad_input_exits_with_2_and_says_why() {
    let folder = tempdir().unwrap();
    fs::write(folder.path().join("bad.toml"), "duration = 1\nrelays = 3").unwrap();
    for (words, cause) in [
        ("run bad.toml", "bad.toml:2: unknown field `relays`"),
        ("sim absent.toml", "absent.toml"),
        ("run --loss 1.5", "loss is 1.5"),
        ("run --relays 2 --liars 3", "more liars than relays"),
        ("run --sources 60 --rate 6000 --duration 9000 --retention 200", "--keeper-dir"),
        ("check .", "holds no run's records"),
    ] {
        let output = lab(folder.path(), words);
        assert_eq!(output.status.code(), Some(2), "{words}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(cause), "{words}: {output:?}");
    }
}

#[test]
fn a_fed_relay_brings_every_batch_to_every_receiver() {
    let folder = tempdir().unwrap();
    let words = format!("feed {SMALL} --rate 40 --duration 1 --json --relay");
    let report = summary(&lab(folder.path(), &format!("{words} relay1")), 0);
    assert_eq!((&report["offered"], &report["missing"]), (&40.into(), &0.into()));
    assert_eq!(processes(folder.path()), 0);

    let refused = lab(folder.path(), &format!("{words} nobody"));
    assert!(
        refused.status.code() == Some(2)
            && String::from_utf8_lossy(&refused.stderr).contains("no relay is named")
    );
}

#[test]
fn a_fed_receiver_corrects_and_delivers_every_batch() {
    let folder = tempdir().unwrap();
    let mesh =
        "--sources 2 --relays 1 --receivers 1 --size 4000 --loss 0.01 --liars 1 --liar-rank 4 --taint 1";
    let report = summary(&lab(folder.path(), &format!("feed {mesh} --rate 60 --duration 1 --json")), 0);
    assert_eq!((&report["delivered"], &report["wrong"]), (&120.into(), &0.into()));
    assert!(report["counters"]["corrected_at_t"].as_u64() > Some(0), "{report}");
    assert_eq!(processes(folder.path()), 0);
}

/// Runs a source, a relay and two receivers in dilated time. On a busy machine the run may be void, which makes no
/// latency shorter.
fn dilated(dilate: &str, declared: &str) -> Value {
    let folder = tempdir().unwrap();
    let mesh = r#"duration = 0.2
        traffic = { rate = 20 }
        node = [
            { name = "s", role = "source" }, { name = "r", role = "relay" },
            { name = "x", role = "receiver" }, { name = "y", role = "receiver" },
        ]
        link = [{ ends = ["s", "r"] }, { ends = ["r", "x"] }, { ends = ["r", "y"] }]"#;
    fs::write(folder.path().join("s.toml"), format!("{mesh}\n{declared}")).unwrap();
    let start = SystemTime::now();
    let output = lab(folder.path(), &format!("run s.toml --dilate {dilate} --out out --json"));
    let took = start.elapsed().unwrap().as_secs_f64();
    let is_void = String::from_utf8_lossy(&output.stderr).contains("the run is void");
    let ran = summary(&output, if is_void { 2 } else { 0 });
    assert_eq!((&ran["ok"], &ran["delivered"], &ran["void"]), (&true.into(), &8.into(), &is_void.into()));
    let factor = ran["dilation"].as_f64().unwrap();
    assert!(took >= 0.2 * factor, "{took} s in {ran}");
    let text = lab(folder.path(), "check out").stdout;
    assert!(String::from_utf8_lossy(&text).contains(&format!("dilated {factor} times")));
    for role in ["source", "keeper", "relay", "receiver"] {
        let figures = ["max_cores", "max_gbit", "max_rss_mb"].map(|figure| ran[figure][role].as_f64());
        assert!(figures.iter().all(|&figure| figure > Some(0.0)), "{role} in {ran}");
    }
    ran
}

#[test]
fn a_dilated_receiver_takes_in_no_more_than_its_card_can() {
    // A batch's 40 packets are 60,000 B, which take 32 ms at this rate.
    let ran = dilated("25", "roles.receiver.nic_mbit = 15");
    assert!(ran["dilation"] == 25.0 && ran["latency_ms"]["p50"].as_f64() >= Some(32.0), "{ran}");
}

#[test]
fn a_dilated_relays_links_share_its_card() {
    let ran = dilated("auto", "roles.relay.nic_mbit = 30");
    // It takes the batch in for 16 ms, and then sends it out twice.
    assert!(ran["latency_ms"]["max"].as_f64() >= Some(48.0), "{ran}");
}

#[test]
fn nodes_keep_within_their_declared_memory_through_an_outage_behind_a_liar() {
    let folder = tempdir().unwrap();
    // With their usual limits, the relay's store alone would take the 144 MB that the receiver misses.
    let scenario = r#"duration = 6
        quarantine = false
        generate = { relays = 1, receivers = 2 }
        traffic = { rate = 500 }
        roles = { relay = { memory_mb = 100 }, receiver = { memory_mb = 100 } }
        liar = [{ rank = 4 }]
        fault = [{ kind = "pause", nodes = "receiver1", at = 0, for = 6 }]"#;
    fs::write(folder.path().join("s.toml"), scenario).unwrap();
    let ran = summary(&lab(folder.path(), "run s.toml --json"), 0);
    for role in ["relay", "receiver"] {
        assert!(ran["max_rss_mb"][role].as_f64() <= Some(100.0), "{role} in {ran}");
    }
}
