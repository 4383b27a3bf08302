//! What the runtime does for keepers alone.

use std::sync::mpsc;

use rankcast_node::{Disk, Hooks, folder};
use rankcast_wire::{
    Action,
    disk::{Op, Outcome, Request},
};

use crate::puppet::{Puppet, STREAM, Site};

/// A disk whose every sync waits for leave.
struct Gated(Box<dyn Disk>, mpsc::Receiver<()>);

impl Disk for Gated {
    fn apply(&mut self, op: Op) -> Result<Outcome, String> {
        if matches!(op, Op::Sync { .. }) {
            _ = self.1.recv();
        }
        self.0.apply(op)
    }
}

#[test]
fn a_keeper_talks_while_a_sync_hangs_and_writes_everything_in_order_before_it_stops() {
    let site = Site::new();
    let (relay, link) = (site.start("r", 1), site.link("r--s-k1"));
    let (leave, gate) = mpsc::channel();
    let hooks = Hooks { disk: Some(Box::new(|disk| Box::new(Gated(disk, gate)))), ..Hooks::default() };
    // After a failure the gate must open before the keeper is stopped.
    let (keeper, leave) = (Puppet::start(site.folder("s-k1"), hooks), leave);
    let write = |group: u8| {
        let ops = [
            Op::Append { file: "log".into(), parts: vec![vec![group].into()] },
            Op::Sync { file: "log".into() },
        ];
        keeper.act(STREAM, ops.map(|op| Action::Disk(Request { token: group.into(), op })));
    };
    for round in 0..4 {
        [2 * round, 2 * round + 1].into_iter().for_each(write);
        keeper.reaches(&relay, STREAM, link);
        relay.reaches(&keeper, STREAM, link);
        assert_eq!(keeper.seen(STREAM, |seen| seen.disk.len()), 4 * usize::from(round));
        (0..2).for_each(|_| leave.send(()).unwrap());
        let tokens = (0..4 * (u64::from(round) + 1)).map(|op| op / 2);
        keeper.wait(STREAM, "both groups", |seen| seen.disk.iter().map(|done| done.token).eq(tokens.clone()));
    }
    (8..20).for_each(write);
    drop(leave);
    keeper.node.stop();
    assert_eq!(
        std::fs::read(site.path("s-k1").join(folder::DATA).join("log")).unwrap(),
        Vec::from_iter(0..20)
    );
}
