//! A release's roles are upgraded in every order, and no command turns stale. `.ci/upgrade` runs these.

use std::{env, mem, thread, time::Duration};

use crate::grid::Grid;

const LOG: &str = "keeper-1 keeper-2 keeper-3 source-1 standby-1";
const RELAYS: &str = "relay-1 relay-2 monitor";
const RECEIVERS: &str = "receiver-1 receiver-2";

fn upgrade(order: [&str; 3]) {
    let mut grid = Grid::empty();
    let released = env::var_os("RANKCAST_RELEASED").expect("RANKCAST_RELEASED names a release's binary");
    let today = mem::replace(&mut grid.binary, released.into());
    let has_addresses = grid.ok("publish --help").contains("--to ");
    grid.ok(&format!("init . --rate 20 --address {}", grid.address));
    grid.start_all();
    grid.edit("topology.toml", "retention_s = 45", "retention_s = 600");
    grid.ok("topology apply --yes --all --wait 50s");
    grid.binary = today;
    // Release 0.4.0 gives no age to what comes just as its writer starts.
    grid.publish("first");
    thread::sleep(Duration::from_secs(3));
    let terms = if has_addresses { " --to receiver-1 --wait all" } else { "" };
    for (sent, role) in (2..).zip([None].into_iter().chain(order.map(Some))) {
        // The log's nodes restart together, and the others one at a time.
        for nodes in role.into_iter().flat_map(|role| role.split(move |it| it == ' ' && role != LOG)) {
            grid.kill(nodes);
            grid.start(nodes);
            thread::sleep(Duration::from_secs(2));
        }
        grid.pipe(
            &format!("publish source-1 --standby standby-1 --valid-for 1h --timeout 50s{terms}"),
            b"open",
        );
        let events = grid.ok(&format!("subscribe receiver-1 --from oldest --format json --count {sent}"));
        assert_eq!(events.matches(r#""stale":false"#).count(), sent, "after {role:?} of {order:?}: {events}");
    }
}

#[test]
#[ignore = "needs a release's binary"]
fn commands_stay_fresh_if_the_log_is_upgraded_first() {
    upgrade([LOG, RELAYS, RECEIVERS]);
    upgrade([LOG, RECEIVERS, RELAYS]);
}

#[test]
#[ignore = "needs a release's binary"]
fn commands_stay_fresh_if_the_relays_are_upgraded_first() {
    upgrade([RELAYS, LOG, RECEIVERS]);
    upgrade([RELAYS, RECEIVERS, LOG]);
}

#[test]
#[ignore = "needs a release's binary"]
fn commands_stay_fresh_if_the_receivers_are_upgraded_first() {
    upgrade([RECEIVERS, LOG, RELAYS]);
    upgrade([RECEIVERS, RELAYS, LOG]);
}
