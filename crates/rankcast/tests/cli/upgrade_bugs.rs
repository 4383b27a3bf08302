//! What still goes wrong beside an earlier release. `.ci/upgrade` runs these. See "Known bugs" in `docs/testing.md`.

use std::{
    fs, mem,
    time::{Duration, Instant},
};

use rankcast_client::Publisher;
use rankcast_topology::{Draft, Role, draft, text};

use crate::{
    grid::{Grid, PATIENCE, eventually},
    upgrade::released,
};

/// Lists the keepers with these numbers, and sets up those that are new.
fn list_keepers(grid: &Grid, numbers: &[u16]) {
    let mut draft: Draft = text::parse(&text::read(&grid.path("topology.toml")).unwrap()).unwrap();
    let names = Vec::from_iter(numbers.iter().map(|number| format!("keeper-{number}")));
    let stays = |name: &String| !name.starts_with("keeper") || names.contains(name);
    draft.nodes.retain(|node| stays(&node.name));
    draft.links.retain(|link| link.ends.iter().all(stays));
    for (name, number) in names.iter().zip(numbers).filter(|(name, _)| !grid.path(name).exists()) {
        let peers =
            draft.nodes.iter().filter(|it| matches!(it.role, Role::Source | Role::Keeper | Role::Relay));
        draft.links.extend(peers.map(|peer| draft::Link::new(&peer.name, name)));
        let key = grid.ok(&format!("keygen node {name}")).trim().parse().unwrap();
        let address = format!("{}:{}", grid.address, 17400 + number).parse().unwrap();
        draft.nodes.push(draft::Node::new(name, Role::Keeper, key, address));
    }
    draft.streams[0].keepers = names;
    grid.write("topology.toml", draft.to_toml());
    grid.ok("topology sign");
}

/// Starts nodes under the version that was signed last.
fn install(grid: &mut Grid, nodes: &str) {
    for node in nodes.split(' ') {
        fs::copy(grid.path("topology.signed"), grid.path(node).join("topology.signed")).unwrap();
    }
    grid.start(nodes);
}

fn await_status(grid: &Grid, nodes: &str, words: &str) {
    for node in nodes.split(' ') {
        eventually(words, || grid.ok(&format!("status {node} --json")).contains(words));
    }
}

/// The two sides run in turn, so that neither hears the other.
#[tokio::test]
#[ignore = "needs a release's binary"]
#[should_panic(expected = "known bug: a number is used twice")]
async fn two_older_keepers_of_five_are_no_majority_for_going_to_three_and_replacing_the_third() {
    const LARGE_SIDE: &str = "source-1 relay-1 keeper-1 keeper-2 keeper-3";
    const OLDER: &str = "keeper-4 keeper-5";
    let mut grid = Grid::empty();
    let today = mem::replace(&mut grid.binary, released());
    grid.ok(&format!("init . --address {}", grid.address));
    grid.binary = today.clone();
    list_keepers(&grid, &[1, 2, 3, 4, 5]);
    install(&mut grid, LARGE_SIDE);
    grid.binary = released();
    install(&mut grid, OLDER);
    grid.publish("first");
    await_status(&grid, &format!("keeper-1 keeper-2 keeper-3 {OLDER}"), "\"live\"");
    grid.kill(OLDER);
    grid.publish("second");
    grid.kill(LARGE_SIDE);

    grid.start(OLDER);
    grid.binary = today;
    install(&mut grid, "standby-1 relay-2");
    for keepers in [[3, 4, 5], [6, 4, 5]] {
        list_keepers(&grid, &keepers);
        grid.ok("topology apply --yes --via relay-2 --wait 0s");
        let signed = |node: &str| fs::read(grid.path(node).join("topology.signed")).unwrap();
        eventually("the version", || {
            OLDER.split(' ').chain(["standby-1"]).all(|it| signed(it) == signed("."))
        });
    }
    install(&mut grid, "keeper-6");
    let began = Instant::now();
    while !grid.run("takeover standby-1", b"").status.success() {
        if began.elapsed() > PATIENCE {
            return;
        }
    }
    let mut publisher = Publisher::builder("test", grid.endpoints(["standby-1"])).open().await.unwrap();
    let seq = publisher.send("other".into(), None).await.unwrap().await.unwrap().seq;
    assert!(seq > Some(2), "known bug: a number is used twice: {seq:?}");
}

/// How long a publisher with a timeout of 1 s goes on, once an older source has lost its keepers.
async fn time_to_give_up() -> Duration {
    let mut grid = Grid::empty();
    grid.binary = released();
    grid.ok(&format!("init . --address {}", grid.address));
    grid.start_all();
    grid.publish("first");
    let began = Instant::now();
    let mut publisher = loop {
        let publisher = Publisher::builder("test", grid.endpoints(["source-1"]));
        match publisher.give_up_after(Duration::from_secs(1)).open().await {
            Ok(publisher) => break publisher,
            Err(error) => assert!(began.elapsed() < PATIENCE, "{error}"),
        }
    };
    grid.kill("keeper-1 keeper-2 keeper-3");
    let began = Instant::now();
    publisher.send("second".into(), None).await.unwrap().await.unwrap_err();
    began.elapsed()
}

#[tokio::test]
#[ignore = "needs a release's binary"]
#[should_panic(expected = "known bug: it gives up late")]
async fn a_publisher_gives_up_on_time_when_an_older_source_has_no_keepers() {
    // A source that happens to stall for a second is given up on time.
    for _ in 0..5 {
        let waited = time_to_give_up().await;
        assert!(waited < Duration::from_millis(1500), "known bug: it gives up late, after {waited:?}");
    }
}
