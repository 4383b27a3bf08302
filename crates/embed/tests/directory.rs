//! This is a program of its own, since it changes its directory.

use std::{
    env,
    net::Ipv4Addr,
    process, thread,
    time::{Duration, Instant},
};

use rankcast_embed::Receiver;
use rankcast_node::{Config, Folder};
use rankcast_topology::Sample;
use rankcast_wire::{Lane, api::Request, encode};

#[test]
fn a_receiver_keeps_its_folder_when_its_application_changes_directory() {
    let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
    let [low, high, ..] = process::id().to_le_bytes();
    for (node, port) in sample.draft.nodes.iter_mut().zip(7000..) {
        node.address = Some((Ipv4Addr::new(127, 202, high, low), port).into());
    }
    let (root, mesh) = (tempfile::tempdir().unwrap(), sample.mesh());
    let folder = root.path().join("x");
    Folder::create(&folder, &Config::new("x"), &Sample::key("x"), &mesh).unwrap();
    env::set_current_dir(&root).unwrap();
    let receiver = Receiver::start("x").unwrap();
    env::set_current_dir("/").unwrap();

    let topology = encode(sample.after(&mesh).signed());
    receiver.handle().request(Lane::Mesh, |ticket| Request::Apply { ticket, topology }, drop).unwrap();
    let began = Instant::now();
    while Folder::open(&folder).unwrap().mesh.version == mesh.version {
        assert!(began.elapsed() < Duration::from_secs(30), "the version is not saved");
        thread::sleep(Duration::from_millis(10));
    }
}
