use rankcast_topology::{Role, text::Text};

use super::*;
use crate::{
    director::Director,
    load::Load,
    records::{Effect, Manifest, SECOND},
};

fn read(text: &str) -> Result<Scenario, String> {
    let text = Text { file: "s.toml".into(), text: text.into() };
    Recipe::from_text(Some(text), Flags::default())
        .and_then(|recipe| recipe.scenario(1))
        .map_err(|e| e.to_string())
}

const CHAIN: &str = r#"node = [
    { name = "north", role = "source" }, { name = "hub", role = "relay" }, { name = "sub", role = "receiver" },
]
link = [{ ends = ["north", "hub"], capacity_mbit = [100, 10] }, { ends = ["hub", "sub"] }]
"#;

#[test]
fn a_file_as_people_save_it_means_the_same() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let saved = format!(
        "\u{feff}\nDuration = 5\n{}",
        CHAIN.replace("\"relay\"", "\"Relay\"").replace("[\"hub\"", "[\"HUB\"")
    );
    std::fs::write(&file, saved.replace('\n', "\r\n")).unwrap();
    let mut flags = Flags::default();
    flags.scenario = Some(file.path().into());
    assert_eq!(Recipe::new(flags).unwrap().scenario(1).unwrap(), read(CHAIN).unwrap());
}

#[test]
fn keepers_and_a_monitor_are_added() {
    let scenario = read(&format!("{CHAIN}keeper_links = {{ delay_ms = 10 }}")).unwrap();
    assert_eq!(scenario.streams[0].keepers.len(), 3);
    assert_eq!(scenario.with_role(Role::Monitor).count(), 1);
    let delays: Vec<_> = scenario.links_of("north-keeper2").map(|link| link.conditions.delay_ms).collect();
    assert_eq!(delays, [1.0, 10.0, 10.0, 10.0]);
}

#[test]
fn mistakes_name_their_line_and_cause() {
    for (text, expected) in [
        ("seed = 1\ndurration = 5", "s.toml:2: unknown field `durration`"),
        ("\n[links]\nloss = 2", "s.toml:2: loss is 2, and must be from 0 to 1"),
        ("[traffic]\nsize = 0", "s.toml:1: size is 0"),
        ("\n\n[[fault]]\nkind = 'kill'\nat = 1\nnodes = 'relay99'", "s.toml:3: no node is named \"relay99\""),
        ("[[fault]]\nkind = 'kill'\nnodes = 'relay1'", "s.toml:1: say when"),
        (
            "[[fault]]\nkind = 'pause'\nat = 1\nnodes = 'relay1'\nloss = 0.1",
            "s.toml:1: this fault has no use for",
        ),
        ("[[fault]]\nkind = 'starve'\nat = 1\nnodes = 'relay1'", "s.toml:1: give the `cpu_share`"),
        ("[[node]]\nname = 'a'\nrole = 'relay'\ncpu_share = 0", "s.toml:1: cpu_share is 0"),
        ("[[node]]\nname = 'a'\nrole = 'relay'\nslow_readers = [{ rate = 1 }]", "s.toml:1: only a receiver"),
        ("[[fault]]\nkind = 'melt'", "s.toml:2: unknown variant `melt`"),
        ("[[liar]]\nrelay = 'receiver1'", "s.toml:1: receiver1 is a receiver, not a relay"),
        ("[[liar]]\nshare = 1\ncount = 2", "s.toml:1: give `share` or `count`"),
        ("[expect]\nspeed = { min = 1 }", "s.toml:1: the summary has no figure `speed`"),
        ("[[node]]\nname = '../up'\nrole = 'relay'", "s.toml:1: "),
        ("generate = {}\n\n[[node]]\nname = 'island'\nrole = 'receiver'", "s.toml:3: node island"),
    ] {
        let error = read(text).unwrap_err();
        assert!(error.starts_with(expected), "{text:?} gave {error:?}");
    }
}

#[test]
fn a_liar_above_t_is_not_placed_where_it_would_cut_receivers_off() {
    let mesh = r#"node = [
        { name = "s", role = "source" }, { name = "neck", role = "relay" }, { name = "left", role = "relay" },
        { name = "right", role = "relay" }, { name = "r", role = "receiver" }, { name = "m", role = "monitor" },
    ]
    link = [
        { ends = ["s", "neck"] }, { ends = ["neck", "left"] }, { ends = ["neck", "right"], delay_ms = 9 },
        { ends = ["left", "r"] }, { ends = ["right", "r"] }, { ends = ["neck", "m"] },
    ]"#;
    let placed = |rank| read(&format!("{mesh}\nliar = [{{ rank = {rank} }}]")).unwrap().liars.remove(0).relay;
    assert_eq!([placed(4), placed(12)], ["neck", "left"]);
}

#[test]
fn a_lasting_liar_is_made_one_receivers_only_uplink_if_no_receiver_meets_it_in_every_stream() {
    let mesh = "generate = { sources = 6, relays = 4, receivers = 4 }\nliar = [{ rank = 4 }]";
    let behind_the_liar = |quarantine: bool| {
        let scenario = read(&format!("quarantine = {quarantine}\n{mesh}")).unwrap();
        let hangs =
            |name: &str| scenario.links_of(name).all(|link| link.ends.contains(&scenario.liars[0].relay));
        scenario.with_role(Role::Receiver).filter(|node| hangs(&node.name)).count()
    };
    assert_eq!([true, false].map(behind_the_liar), [0, 1]);
}

#[test]
fn load_follows_its_rates_and_bands() {
    for arrivals in ["even", "poisson", "clumped"] {
        let traffic = format!("rate = [0, 4000, 1000], arrivals = '{arrivals}'");
        let sizes = "sizes = [{ min = 1, max = 9, weight = 3 }, { min = 500, max = 500, weight = 1 }]";
        let scenario = read(&format!("duration = 6\ntraffic = {{ {traffic}, {sizes} }}")).unwrap();
        let manifest = Manifest { zero: 0, simulated: true, memory_backed: false, scenario };
        let load: Vec<_> = Load::new(&manifest, &manifest.scenario.streams[0]).collect();
        let during =
            |from, to| load.iter().filter(|due| (from * SECOND..to * SECOND).contains(&due.at)).count();
        let large = load.iter().filter(|due| due.make().0.len() == 500).count();
        assert_eq!(during(0, 1), 0);
        for count in [during(1, 2), during(2, 6), large * 2] {
            assert!((3300..4700).contains(&count), "{arrivals}: {count}");
        }
        let together = load.windows(2).filter(|pair| pair[0].at == pair[1].at).count();
        assert_eq!(together > load.len() / 2, arrivals == "clumped");
    }
}

#[test]
fn a_trigger_waits_for_its_time_and_partitions_overlap() {
    let faults = "fault = [
        { kind = 'kill', nodes = 'north', on_ack = 'north', at = 2, for = 1, disk = 'empty' },
        { kind = 'partition', nodes = 'sub', one_way = true, at = 5, for = 2 },
        { kind = 'partition', nodes = 'sub', at = 6, for = 2 },
    ]";
    let scenario = read(&format!("{CHAIN}{faults}")).unwrap();
    let (mut director, ack) = (Director::new(&scenario, 0), Trigger::Ack("north".into()));
    director.trigger(&ack, SECOND);
    assert_eq!(director.due(2 * SECOND), []);
    director.trigger(&ack, 3 * SECOND);
    assert_eq!(director.due(3 * SECOND), [Effect::Kill { node: "north".into() }]);
    assert_eq!(director.due(4 * SECOND), [Effect::Start { node: "north".into(), disk: DiskState::Empty }]);
    let mut wires = |second| -> Vec<_> {
        let wire = |effect| match effect {
            Effect::Wire { from, conditions, .. } => format!("{from} {}", conditions.loss),
            other => panic!("{other:?}"),
        };
        director.due(second * SECOND).into_iter().map(wire).collect()
    };
    assert_eq!([5, 6, 7, 8].map(&mut wires), [vec!["sub 1"], vec!["hub 1"], vec![], vec!["hub 0", "sub 0"]]);
}

#[test]
fn hosts_keep_a_region_together_and_a_log_apart() {
    let grid =
        "generate = { sources = 2, standbys = 1, relays = 16, receivers = 90 }\ntraffic = { rate = 500 }";
    let scenario = read(&format!("{grid}\nhosts = {{ count = 6, cores = 8, mbit = 6000 }}")).unwrap();
    let hosts = scenario.hosts.as_ref().unwrap();
    for stream in &scenario.streams {
        let members = stream.sources.iter().chain(&stream.keepers);
        assert_eq!(std::collections::BTreeSet::from_iter(members.map(|node| hosts.of[node])).len(), 5);
    }
    let roomy = read(&format!("{grid}\nhosts = {{ count = 10 }}")).unwrap();
    let members = roomy.streams.iter().flat_map(|stream| stream.sources.iter().chain(&stream.keepers));
    let used = std::collections::BTreeSet::from_iter(members.map(|it| roomy.hosts.as_ref().unwrap().of[it]));
    assert_eq!(used.len(), 10);
    // Dealt in turn, each host's 15 receivers would take in over 7,000 Mbit/s.
    assert!(hosts.longest_path.len() > 3);
    let refusal = read(&format!("{grid}\nhosts = {{ count = 6, mbit = 300 }}")).unwrap_err();
    assert!(refusal.starts_with("s.toml:3") && refusal.contains("add hosts"), "{refusal}");

    let sited = CHAIN.replace(", role", ", site = 'all', role");
    let hosts = read(&format!("{sited}hosts = {{ count = 9 }}")).unwrap().hosts.unwrap().of;
    assert!(hosts["hub"] == hosts["sub"] && hosts["north"] != hosts["north-keeper1"], "{hosts:?}");
}

#[test]
fn a_role_declares_the_machines_of_nodes_that_do_not_themselves() {
    let own = CHAIN.replace(r#"role = "relay""#, r#"role = "relay", cores = 4"#);
    let roles = "[roles]\nrelay = { cores = 12, nic_mbit = 1000 }\nkeeper = { memory_mb = 300 }";
    let scenario = read(&format!("{own}{roles}")).unwrap();
    let of = |role| scenario.with_role(role).map(|node| node.resources).next().unwrap();
    assert_eq!((of(Role::Relay).cores, of(Role::Relay).nic_mbit), (Some(4), Some(1000)));
    assert_eq!([Role::Keeper, Role::Source].map(|role| of(role).memory_mb), [Some(300), None]);
    assert!(read(&format!("{CHAIN}roles.keeper.cores = 0")).unwrap_err().contains("cores is 0"));
}
