//! What a node does with signals, and with a service manager.

use std::{io::ErrorKind, os::unix::net::UnixDatagram};

use rustix::process::Signal;

use crate::grid::{Grid, NODES, PATIENCE, Running, eventually};

#[test]
fn a_hangup_ends_no_role() {
    let grid = Grid::running();
    NODES.split(' ').for_each(|node| grid.node(node).signal(Signal::HUP));
    eventually("each node's word", || {
        grid.read("nodes.log").matches("SIGHUP").count() == NODES.split(' ').count()
    });
    grid.publish("a b");
    grid.delivers("receiver-1", "a b");
    NODES.split(' ').for_each(|node| _ = grid.ok(&format!("status {node}")));
}

#[test]
fn a_service_manager_that_stops_reading_holds_up_neither_traffic_nor_a_stop() {
    let mut grid = Grid::new();
    grid.start(&NODES.replace("source-1 ", ""));
    let scratch = tempfile::tempdir().unwrap();
    let address = scratch.path().join("manager");
    let manager = UnixDatagram::bind(&address).unwrap();
    manager.set_read_timeout(Some(PATIENCE)).unwrap();
    // The watchdog's variable names the process, which only a shell can know before it starts.
    let mut node = std::process::Command::new("sh");
    node.args(["-c", "WATCHDOG_PID=$$ exec \"$0\" node \"$1\""]).arg(&grid.binary).arg(grid.path("source-1"));
    let mut node =
        Running(node.env("NOTIFY_SOCKET", &address).env("WATCHDOG_USEC", "30000000").spawn().unwrap());
    for expected in ["READY=1\n", "WATCHDOG=1\n", "WATCHDOG=1\n"] {
        let mut said = [0; 64];
        let len = manager.recv(&mut said).unwrap();
        assert_eq!(&said[..len], expected.as_bytes());
    }

    let is_full = || {
        let filler = UnixDatagram::unbound().unwrap();
        filler.set_nonblocking(true).unwrap();
        filler.send_to(b"filler", &address).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    while !is_full() {}
    // The next feed is due within a quarter of a second.
    std::thread::sleep(std::time::Duration::from_secs(1));
    grid.publish("a b");
    grid.delivers("receiver-1", "a b");
    node.signal(Signal::TERM);
    assert!(node.wait().success());
}
