//! Folding deliveries into streaks changes no verdict.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::records::Streaks;

/// A real run of 12 s, with 20 batches in each.
fn busy() -> Records {
    let mut records =
        clean_run(&MESH.replace("duration = 100", "duration = 12").replace("rate = 1,", "rate = 20,"));
    records.manifest.simulated = false;
    records
}

fn folded(mut records: Records) -> Records {
    for lines in records.received.values_mut() {
        let mut streaks = Streaks::new(&records.manifest);
        *lines = lines.iter().flat_map(|line| streaks.fold(0, line)).flatten().collect();
        lines.extend(streaks.end(Micros::MAX).map(|(_, line)| line));
    }
    records
}

#[test]
fn a_sound_run_folds_to_a_line_a_second_and_keeps_its_figures() {
    let (whole, mut folded) = (check(&busy()), folded(busy()));
    assert_eq!(near(&mut folded).len(), 13);
    let folded = check(&folded);
    assert!(folded.ok, "{folded}");
    assert_eq!((folded.delivered, &folded.delivered_by_second), (480, &whole.delivered_by_second));
    assert!((1.0..1.04).contains(&(folded.latency_ms.p999 / whole.latency_ms.p999)), "{folded}");
}

#[test]
fn a_backlog_folds_too_unless_it_claims_to_be_young() {
    let caught_up = |age_s: f64, is_stale| {
        let mut records = busy();
        for line in &mut near(&mut records)[1..=200] {
            line.at = micros(10.0);
            let Got::Batch { age, stale, .. } = &mut line.what.got else { unreachable!() };
            (*age, *stale) = (Some(micros(age_s)), is_stale);
        }
        folded(records)
    };
    let mut honest = caught_up(10.0, true);
    assert_eq!(near(&mut honest).len(), 13);
    assert!((9975.0..10_300.0).contains(&breaks(&honest, &[]).latency_ms.max));
    breaks(&caught_up(8.0, true), &[Rule::FalseAge]);
    breaks(&caught_up(10.0, false), &[Rule::FalseFreshness]);
}

#[test]
fn doctored_records_break_the_same_rules_when_folded() {
    let mut seen = std::collections::BTreeSet::new();
    for seed in 0..400 {
        let (mut records, mut rng) = (busy(), ChaCha8Rng::seed_from_u64(seed));
        let (lines, place) = (near(&mut records), rng.random_range(1..=240));
        let Got::Batch { seq, request, len, hash, .. } = &mut lines[place].what.got else { unreachable!() };
        match seed % 9 {
            0 => *hash ^= 1,
            1 => *len += 1,
            2 => *request -= 1,
            3 => *seq -= 1,
            4 => drop(lines.remove(place)),
            5 => lines.insert(place, lines[place].clone()),
            6 => lines.truncate(place),
            7 => lines.swap(place - 1, place),
            _ => {
                let until = lines[place].at + rng.random_range(0..8_000_000);
                lines[place..].iter_mut().for_each(|line| line.at = line.at.max(until));
                lines.insert(1, got(0.0, Got::Live));
            }
        }
        // A wrong batch leaves its whole streak unaccounted for, so only the rules are the same, and not their counts.
        let [whole, folded] =
            [check(&records), check(&folded(records))].map(|it| Vec::from_iter(it.broken.into_keys()));
        assert_eq!(whole, folded, "seed {seed}");
        seen.extend(whole);
    }
    let expected = [Rule::Wrong, Rule::OutOfOrder, Rule::Missing, Rule::FalseAge, Rule::FalseFreshness];
    assert_eq!(Vec::from_iter(seen), expected);
}
