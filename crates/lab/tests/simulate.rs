//! Whole meshes in the simulator: every file in `scenarios/`, and seeds drawn at random.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rankcast_lab::{
    check::check,
    scenario::{CampaignKind, Flags, Recipe, Scenario},
    sim::{campaign, simulate},
};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn scenarios() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn read(path: PathBuf) -> Option<(PathBuf, Scenario)> {
    path.extension().filter(|&extension| extension == "toml")?;
    let mut flags = Flags::default();
    flags.scenario = Some(path.clone());
    Some((path, Recipe::new(flags).and_then(|recipe| recipe.scenario(recipe.seed())).unwrap()))
}

fn random() -> Recipe {
    let mut flags = Flags::default();
    flags.random = true;
    Recipe::new(flags).unwrap()
}

#[test]
fn every_scenario_keeps_the_promises() {
    let judge = |(path, scenario): (PathBuf, Scenario)| {
        let summary = check(&simulate(&scenario).unwrap());
        (!summary.ok || summary.delivered == 0).then(|| format!("{}\n{summary}", path.display()))
    };
    let failures: Vec<_> = entries(&scenarios()).into_par_iter().filter_map(read).filter_map(judge).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

/// An orphaned relay's only way to the log is a neighbour that asked it first (26), or such a neighbour
/// only seems to have a way (72). Either search costs over 450 ms if it ends in a ring.
#[test]
fn a_relay_death_leaves_slack_when_repairs_must_turn_round() {
    let mut flags = Flags::default();
    flags.scenario = Some(scenarios().join("relay-death-lean.toml"));
    let recipe = Recipe::new(flags).unwrap();
    for seed in [26, 72] {
        let summary = check(&simulate(&recipe.scenario(seed).unwrap()).unwrap());
        assert!(summary.ok && summary.latency_ms.max < 400.0, "seed {seed}\n{summary}");
    }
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
