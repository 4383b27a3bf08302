//! What each rule on trial closes, and what ordinary faults pay for it. Run it with `LOG_RULE` and `--nocapture`.

use std::collections::BTreeMap;

use rand::RngExt;
use rankcast_wire::disk::MemoryDisk;

use crate::{
    publisher::Load,
    regrouping_bugs::{next_number, reuses_a_number_on_restored_keepers},
    restoring::{offer, restore_keeper, take_over, with_snapshot},
    vouching::{freeze_through_a_takeover, idle, take_over_unheard},
    world::{KEEPER, SOURCE, STANDBY, World, ms},
};

const ALL: [usize; 5] = [SOURCE, STANDBY, KEEPER, KEEPER + 1, KEEPER + 2];

fn restart_all(world: &mut World) {
    ALL.into_iter().for_each(|host| world.cut_power(host));
    world.run(ms(10));
    ALL.into_iter().for_each(|host| world.start(host));
    world.run(ms(3000));
}

fn pause(world: &mut World, host: usize) {
    world.hosts[host].paused_until = world.now + ms(world.rng.random_range(100..5000));
}

/// Brings about a fault, and returns the source that should then write.
type Fault = fn(&mut World) -> usize;

#[test]
#[ignore = "a measurement"]
fn ordinary_faults() {
    let faults: [(&str, Fault); 5] = [
        ("power cut", |world| (restart_all(world), SOURCE).1),
        ("source restarts", |world| (world.kill(SOURCE), world.start(SOURCE), SOURCE).2),
        ("takeover", |world| (world.kill(SOURCE), take_over(world), STANDBY).2),
        ("pause", |world| (pause(world, KEEPER), SOURCE).1),
        ("pause within 5 s of a death", |world| {
            world.kill(KEEPER + 1);
            let gap = world.rng.random_range(0..5000);
            world.run(ms(gap));
            (pause(world, KEEPER), SOURCE).1
        }),
    ];
    for (name, fault) in faults {
        let mut ends = BTreeMap::<_, u32>::new();
        for seed in 0..40 {
            let world = &mut World::new(seed, 3);
            Load::new().run(600, world);
            let source = fault(world);
            world.run(ms(6000));
            let end = match offer(world, source, "later", 1) {
                None => "halts",
                Some(_) if world.extent(source).unwrap().voids.is_empty() => "goes on",
                Some(_) => "shows a gap",
            };
            *ends.entry(end).or_default() += 1;
        }
        println!("{name}: {ends:?}");
    }
}

#[test]
#[ignore = "a measurement"]
fn restores() {
    let told = |name: &str, reuses: bool| {
        println!("{name}: {}", if reuses { "a number is used twice" } else { "closed" })
    };
    told("disks, from files", reuses_a_number_on_restored_keepers(false, MemoryDisk::copy_files));
    told("disks, from blocks", reuses_a_number_on_restored_keepers(false, MemoryDisk::clone));

    let (mut world, _, snapshot) = with_snapshot(3);
    let seq = take_over_unheard(&mut world);
    [STANDBY, KEEPER, KEEPER + 1].into_iter().for_each(|host| world.kill(host));
    world.run(ms(3000));
    restore_keeper(&mut world, KEEPER + 1, snapshot, false);
    world.cut.clear();
    world.run(ms(3000));
    told("memory, clock set right", next_number(&mut world, SOURCE) == Some(seq));

    let seq = take_over_unheard(&mut idle(0));
    told(
        "memory, others froze",
        next_number(&mut freeze_through_a_takeover(0, false, 0), SOURCE) == Some(seq),
    );

    let mut world = idle(0);
    let seq = offer(&mut world, SOURCE, "p", 1);
    ALL.into_iter().for_each(|host| world.kill(host));
    world.run(ms(100));
    for host in ALL {
        let snapshot = idle(0);
        world.hosts[host].disk = snapshot.hosts[host].disk.clone();
        world.restore(host, snapshot, true);
    }
    told("memory, whole site", next_number(&mut world, SOURCE) == seq);
}

/// Could a subscriber verify that a jump is empty? It has its position, and what the log now says.
#[test]
#[ignore = "a measurement"]
fn what_a_jump_shows() {
    let shown = [false, true].map(|loses_a_batch| {
        let world = &mut idle(0);
        let backups = ALL.map(|host| world.hosts[host].disk.clone());
        if loses_a_batch {
            offer(world, SOURCE, "p", 1).unwrap();
        }
        ALL.into_iter().zip(backups).for_each(|(host, disk)| world.hosts[host].disk = disk);
        restart_all(world);
        let voids = world.extent(SOURCE).map(|it| Vec::from_iter(it.voids.iter().map(|void| void.start)));
        (voids, world.writer(SOURCE).unwrap().history())
    });
    println!("where the jump begins and the history there, with no loss and with one: {shown:x?}");
}
