use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
};

use rankcast_node::{Hooks, start};
use rankcast_topology::{Role, Sample};

use crate::puppet::{Site, address, eventually};

const RULES: &str = include_str!("../../../../packaging/alerts.yml");

fn get(address: SocketAddr, path: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn a_real_receiver_shows_its_health() {
    let (site, metrics) = (Site::new(), address());
    let mut folder = site.folder("x");
    folder.config.metrics = Some(metrics);
    let _x = start(folder, Hooks::default()).unwrap();
    assert!(get(metrics, "/health").contains(" 503 "));
    let _r = site.start("r", 1);
    eventually("health", || get(metrics, "/health").contains(" 200 "));
    for line in [
        "rankcast_link_up{node=\"x\",link=\"r--x\",neighbour=\"r\"} 1.0\n",
        "rankcast_refused_total{node=\"x\"} 0\n",
        "rankcast_stream_state{node=\"x\",subject=\"x\",role=\"receiver\",stream=\"s\"} 3.0\n",
        "rankcast_alarms_total{node=\"x\",kind=\"not_connected\"} 1\n",
    ] {
        eventually(line, || get(metrics, "/metrics").contains(line));
    }
}

#[test]
fn a_monitor_alone_shows_everything_that_the_alert_rules_read() {
    // The kernel refuses to send to loopback's broadcast address, which gives the relay an alarm.
    let site = Site::with(|sample| {
        *sample = std::mem::replace(sample, Sample::new()).attach("m", Role::Monitor, &["r"]);
        for node in &mut sample.draft.nodes {
            let refused = ([127, 255, 255, 255], address().port()).into();
            node.address = Some(if node.name == "y" { refused } else { address() });
        }
    });
    let metrics = address();
    let _nodes = ["m", "r", "x"].map(|name| {
        let mut folder = site.folder(name);
        folder.config.metrics = (name == "m").then_some(metrics);
        start(folder, Hooks::default()).unwrap()
    });
    for line in [
        r#"rankcast_reported_alarm{node="m",subject="r",kind="send_error"} 1.0"#,
        r#"rankcast_reported_total{node="m",subject="x",counter="expired"} 0"#,
        r#"rankcast_reported_total{node="m",subject="r",counter="refused"} 0"#,
        r#"rankcast_reported_total{node="m",subject="r",counter="corrected_at_t"} 0"#,
        r#"rankcast_stream_state{node="m",subject="x",role="receiver",stream="s"} 3.0"#,
        r#"rankcast_gap{node="m",subject="x"} 0.0"#,
        r#"rankcast_unheard{node="m",subject="y"} 1.0"#,
        r#"rankcast_stream_taken{node="m",subject="y",stream="s"} 1.0"#,
    ] {
        eventually(line, || get(metrics, "/metrics").contains(line));
    }
    let page = get(metrics, "/metrics");
    assert!(!page.contains(r#"subject="m""#), "a node must not vouch for itself");
    // A family shows only while it has a series, and these need a fault.
    let faults = [
        "named",
        "suspected",
        "unverifiable",
        "bad_link",
        "consumer_slow",
        "stalled",
        "errors_explained",
        "last_alarm_timestamp_seconds",
    ];
    let words = RULES.split(|c: char| !c.is_alphanumeric() && c != '_');
    let names = words.filter_map(|word| word.strip_prefix("rankcast_")).filter(|name| !name.is_empty());
    for name in names.filter(|name| !faults.contains(name)) {
        assert!(page.contains(&format!("\nrankcast_{name}{{")), "no metric is called {name}");
    }
    let (_, counters) = RULES.split_once("\"rankcast_(").unwrap();
    for counter in counters.split(')').next().unwrap().split('|') {
        assert!(page.contains(&format!(r#"subject="x",counter="{counter}""#)), "{counter} is not reported");
    }
}
