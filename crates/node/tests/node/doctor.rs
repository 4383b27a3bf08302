use std::{
    fs::{self, Permissions},
    net::UdpSocket,
    os::unix::fs::PermissionsExt,
};

use rankcast_node::{
    doctor::{Finding, Verdict, examine},
    folder,
};

use crate::{
    puppet::{Puppet, Site},
    running::Narrow,
};

#[track_caller]
fn expect(findings: &[Finding], subject: &str, verdict: Verdict, words: &str) {
    let found = |f: &Finding| f.subject == subject && f.verdict == verdict && f.detail.contains(words);
    assert!(findings.iter().any(found), "{findings:#?}");
}

#[test]
fn each_neighbour_is_judged_by_how_it_answers() {
    let mut site = Site::new();
    let _good = site.start("x", 1);
    let _narrow = Puppet::start(site.folder("y"), Narrow::hooks());
    let _stale = site.start("s", 1);
    site.next_version(|sample| sample.draft.nodes[0].key = folder::new_key().unwrap().public().to_string());
    let findings = examine(&site.folder("r").path);
    expect(&findings, "configuration", Verdict::Good, "relay r");
    expect(&findings, "link r--x", Verdict::Good, "1500 bytes cross both ways");
    expect(&findings, "link r--y", Verdict::Fault, "lower its `mtu`");
    expect(&findings, "link s--r", Verdict::Fault, "did not prove the key");
    expect(&findings, "link r--s-k1", Verdict::Warning, "does not answer");
    expect(&examine(&site.path("x")), "links", Verdict::Warning, "is running");
}

#[test]
fn faults_of_the_machine_say_how_to_fix_them() {
    let site = Site::with(|sample| sample.draft.streams[0].rate = 1_000_000);
    let path = site.folder("s-k1").path;
    fs::set_permissions(path.join(folder::KEY), Permissions::from_mode(0o644)).unwrap();
    let _squatter = UdpSocket::bind(site.address("s-k1")).unwrap();
    let findings = examine(&path);
    expect(&findings, "node.key", Verdict::Fault, "chmod 600");
    expect(&findings, "disk room", Verdict::Fault, "larger disk");
    expect(&findings, "disk speed", Verdict::Fault, "faster disk");
    expect(&findings, "processors", Verdict::Fault, "lower the streams' rates");
    expect(&findings, "link r--s-k1", Verdict::Fault, "already in use");
    expect(&examine(&site.path("nowhere")), "configuration", Verdict::Fault, "not a node's folder");
}

#[test]
fn a_store_of_a_terabyte_is_too_large_for_a_relay_and_is_shrunk_at_a_receiver() {
    let site = Site::with(|sample| {
        sample.draft.streams[0].rate = 1_000_000;
        for name in ["r", "x"] {
            sample.draft.nodes.iter_mut().find(|node| node.name == name).unwrap().store_mb = Some(1_000_000);
        }
    });
    let [relay, receiver] = ["r", "x"].map(|name| {
        examine(&site.folder(name).path).into_iter().find(|finding| finding.subject == "memory").unwrap()
    });
    assert!(relay.verdict > Verdict::Good && relay.detail.contains("lower its `store_mb`"), "{relay:?}");
    let store_mb: u64 = receiver.detail.split(' ').nth(1).unwrap().parse().unwrap();
    assert!(receiver.verdict < Verdict::Fault && store_mb < 1_000_000, "{receiver:?}");
}
