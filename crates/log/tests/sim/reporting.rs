//! What a keeper's status tells operators of its disk.

use rankcast_wire::{
    charter::{DiskStatus, LogStatus},
    disk::{MemoryDisk, Op, Outcome, Request},
};

use crate::{
    archiving::keeping,
    publisher::Load,
    regrouping::keepers,
    world::{KEEPER, World, ms},
};

fn status(world: &World, host: usize) -> LogStatus {
    world.keeper(host).unwrap().status(world.clock(host))
}

fn with_due_batches() -> World {
    let mut world = keeping(1, 600, None);
    Load::new().run(15_000, &mut world);
    world
}

/// A start needs the last segment at once. It looks for the second only while it runs.
#[test]
fn a_keeper_names_a_file_that_it_cannot_read_and_passes_for_loading_until_it_can() {
    for is_last in [true, false] {
        let world = &mut with_due_batches();
        world.kill(KEEPER);
        let list = Request { token: 0, op: Op::List { prefix: "log-".into() } };
        let Ok(Outcome::Listed(files)) = world.hosts[KEEPER].disk.apply(list).result else { panic!() };
        let (file, _) = files[if is_last { files.len() - 1 } else { 1 }].clone();
        let mut refused = MemoryDisk::default();
        refused.apply(Request { token: 0, op: Op::Replace { file: file.clone(), bytes: "?".into() } });
        world.hosts[KEEPER].unreadable = Some(refused);
        world.start(KEEPER);
        for _ in 0..12 {
            world.run(ms(1000));
            let LogStatus { disk, unreadable, .. } = status(world, KEEPER);
            assert_eq!(
                (disk, unreadable),
                (Some(DiskStatus::Loading), Some(format!("data/{file}: Input/output error")))
            );
        }
        world.hosts[KEEPER].unreadable = None;
        world.run(ms(7000));
        let LogStatus { disk, unreadable, .. } = status(world, KEEPER);
        assert_eq!((disk, unreadable), (Some(DiskStatus::Seated), None));
    }
}

#[test]
fn a_keeper_names_the_peers_that_have_far_more_room() {
    let (all @ [a, b, c], world) = (keepers(), &mut with_due_batches());
    assert!(all.iter().all(|&host| status(world, host).roomier.is_empty()));
    for (host, room) in [(a, 100_000_000), (b, 95_000_000), (c, 50_000_000)] {
        world.hosts[host].disk.capacity = Some(room);
    }
    world.run(ms(2000));
    let larger = vec![world.hosts[a].node, world.hosts[b].node];
    assert_eq!(all.map(|host| status(world, host).roomier), [Vec::new(), Vec::new(), larger]);
}
