//! Whole meshes in the simulator: seeds drawn at random, and what a summary must say beyond its verdict.

use std::{
    collections::BTreeSet,
    fs,
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use rankcast_lab::{
    check::{Summary, check},
    scenario::{CampaignKind, Flags, Recipe, Scenario},
    sim::{campaign, simulate},
};
use rankcast_wire::LinkFault;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn scenarios() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn recipe(path: &Path) -> Recipe {
    let mut flags = Flags::default();
    flags.scenario = Some(path.into());
    Recipe::new(flags).unwrap()
}

fn read(path: PathBuf) -> Option<(PathBuf, Scenario)> {
    path.extension().filter(|&extension| extension == "toml")?;
    let recipe = recipe(&path);
    Some((path, recipe.scenario(recipe.seed()).unwrap()))
}

fn random() -> Recipe {
    let mut flags = Flags::default();
    flags.random = true;
    Recipe::new(flags).unwrap()
}

/// An orphaned relay's only way to the log is a neighbour that asked it first (26), or such a neighbour
/// only seems to have a way (72). Either search costs over 450 ms if it ends in a ring.
#[test]
fn a_relay_death_leaves_slack_when_repairs_must_turn_round() {
    let recipe = recipe(&scenarios().join("relay-death-lean.toml"));
    for seed in [26, 72] {
        let summary = check(&simulate(&recipe.scenario(seed).unwrap()).unwrap());
        assert!(summary.ok && summary.latency_ms.max < 400.0, "seed {seed}\n{summary}");
    }
}

#[test]
fn only_a_withholders_own_links_are_reported_in_a_generated_mesh() {
    for lie in ["kind = 'drop'", "kind = 'delay', delay = 0.8"] {
        let text = format!(
            "duration = 15
            generate = {{ sources = 1, relays = 14, receivers = 14 }}
            links = {{ loss = 0.01 }}
            traffic = {{ rate = 50, size = 3000, arrivals = 'poisson' }}
            liar = [{{ from = 2, {lie} }}]"
        );
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, text).unwrap();
        let summary = check(&simulate(&recipe(file.path()).scenario(1).unwrap()).unwrap());
        let withholding = summary.bad_links.iter().filter(|bad| is_charge(bad.kind));
        assert!(withholding.clone().all(|bad| bad.kind == LinkFault::Withholding), "{summary}");
        let senders = BTreeSet::from_iter(withholding.map(|bad| &bad.ends[0]));
        assert!(summary.ok && senders == summary.liars.iter().collect(), "{senders:?}\n{summary}");
    }
}

/// A monitor has two names for a feed that is late or missing.
fn is_charge(kind: LinkFault) -> bool {
    matches!(kind, LinkFault::Withholding | LinkFault::Overloaded)
}

fn reports_withholding(summary: &Summary) -> bool {
    summary.bad_links.iter().any(|bad| is_charge(bad.kind))
}

#[test]
fn receivers_that_fall_behind_after_a_cut_further_up_do_not_report_their_own_uplink() {
    let recipe = recipe(&scenarios().join("long-cut-below-a-liar-on-a-lossy-trunk.toml"));
    let summary = check(&simulate(&recipe.scenario(recipe.seed()).unwrap()).unwrap());
    assert!(!reports_withholding(&summary), "{summary}");
}

#[test]
fn a_receiver_that_merges_into_a_sparse_feed_does_not_report_its_uplink() {
    merge_into_a_sparse_feed("17000", "2.1", "122", 1..=30);
}

#[test]
fn a_receiver_that_merges_into_a_sparse_feed_reports_its_uplink_on_no_further_seed() {
    merge_into_a_sparse_feed("17000", "2.1", "122", 31..=400);
}

#[test]
fn a_receiver_that_merges_into_a_sparse_feed_of_small_batches_does_not_report_its_uplink() {
    merge_into_a_sparse_feed("3000", "0.8", "122", 1..=30);
}

#[test]
fn a_receiver_that_merges_into_a_sparse_feed_from_far_away_does_not_report_its_uplink() {
    merge_into_a_sparse_feed("17000", "2.1", "500", 1..=8);
}

fn merge_into_a_sparse_feed(size: &str, mbit: &str, delay_ms: &str, seeds: RangeInclusive<u64>) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = "duration = 30
        node = [
            { name = 'hq', role = 'source' },
            { name = 'core', role = 'relay' },
            { name = 'edge', role = 'relay' },
            { name = 'near', role = 'receiver' },
            { name = 'far', role = 'receiver' },
        ]
        link = [
            { ends = ['hq', 'core'] },
            { ends = ['core', 'near'] },
            { ends = ['core', 'edge'], delay_ms = DELAY, capacity_mbit = MBIT },
            { ends = ['edge', 'far'] },
        ]
        traffic = { rate = 5, size = SIZE }
        fault = [{ kind = 'partition', nodes = ['edge', 'far'], at = 3, for = 15 }]";
    fs::write(&file, text.replace("SIZE", size).replace("MBIT", mbit).replace("DELAY", delay_ms)).unwrap();
    seeds.into_par_iter().for_each(|seed| {
        let summary = check(&simulate(&recipe(file.path()).scenario(seed).unwrap()).unwrap());
        assert!(summary.ok, "{summary}");
        assert!(!reports_withholding(&summary), "a sound uplink is reported\n{summary}");
    });
}

#[test]
fn scenarios_too_large_for_a_test_are_valid() {
    let folders = entries(&scenarios()).into_iter().filter(|path| path.is_dir());
    for (path, scenario) in folders.flat_map(|folder| entries(&folder)).filter_map(read) {
        assert!(!scenario.streams.is_empty(), "{}", path.display());
    }
}

#[test]
fn random_seeds_keep_the_promises() {
    let campaign = campaign(&random(), 1..61, |_| ()).unwrap();
    assert!(campaign.ok && campaign.delivered > 0, "{:#?}", campaign.failed);
}

#[test]
fn a_campaigns_seed_is_the_scenario_that_its_file_states() {
    for kind in [CampaignKind::Long, CampaignKind::LossyLiars] {
        let mut flags = Flags::default();
        flags.campaign = Some(kind);
        let campaign = Recipe::new(flags).unwrap();
        for seed in 1..300 {
            let file = Recipe::from_text(Some(kind.draw(seed)), Flags::default()).unwrap();
            assert_eq!(file.scenario(file.seed()).unwrap(), campaign.scenario(seed).unwrap());
        }
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 1..5 {
        let [first, second] = [(); 2].map(|()| simulate(&random().scenario(seed).unwrap()).unwrap());
        assert!(first == second, "seed {seed} ran differently");
    }
}

#[test]
fn so_does_one_whose_packets_outlive_their_connections() {
    let (_, scenario) = read(scenarios().join("restarts-on-links-that-reorder.toml")).unwrap();
    let runs: Vec<_> = (0..4).into_par_iter().map(|_| simulate(&scenario).unwrap()).collect();
    assert!(runs.iter().all(|run| *run == runs[0]));
}

/// The median latency of a source's batches at this rate, through a relay that declares this, to six receivers.
fn through_a_relay(rate: u32, declared: &str) -> f64 {
    let text = format!(
        "duration = 0.2
        generate = {{ relays = 1, receivers = 6 }}
        traffic = {{ rate = {rate} }}
        roles.relay = {{ {declared} }}"
    );
    let text = rankcast_topology::text::Text { file: "test".into(), text };
    let scenario = Recipe::from_text(Some(text), Flags::default()).unwrap().scenario(1).unwrap();
    let summary = check(&simulate(&scenario).unwrap());
    assert!(summary.ok, "{summary}");
    summary.latency_ms.p50
}

#[test]
fn a_relays_links_share_its_card_each_way() {
    // A batch's 40 packets take 5 ms on this card: once on their way in, and once for each receiver.
    let [free, carded] = ["", "nic_mbit = 100"].map(|declared| through_a_relay(10, declared));
    assert!(carded > free + 30.0, "{carded} ms, and {free} without a card");
}

#[test]
fn a_relay_has_only_its_declared_cores_and_uses_them_side_by_side() {
    let [one, four] = ["cores = 1", "cores = 4"].map(|declared| through_a_relay(5000, declared));
    assert!(one > 2.0 * four, "{one} ms on one core, and {four} on four");
}
