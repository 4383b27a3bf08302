//! The fuzzers' work with seeded changes. `FUZZ_ROUNDS=100` runs a hundred times as much.

use std::panic::catch_unwind;

use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rankcast_fuzzing::{
    ARCHIVE, BUNDLE, CONSUMERS, DISK, ENDORSING, IEC104, INBOX, LANE, LINK, OFFERS, PLAN, PROGRESS, PROOF,
    PULSE, TABLES, TOPOLOGY, Target, hostile_addressed, hostile_copiers, hostile_cut, hostile_line,
    hostile_mesh, hostile_rota, mutate,
};

/// No input here is longer than about 100 KB.
const MOST_BYTES: u64 = 32 << 20;

fn cases(each_round: u64) -> std::ops::Range<u64> {
    0..each_round * std::env::var("FUZZ_ROUNDS").map_or(1, |rounds| rounds.parse().unwrap())
}

/// Runs every case, and names all that fail.
fn all(each_round: u64, case: impl Fn(u64) + std::panic::RefUnwindSafe) {
    let failed: Vec<_> = cases(each_round).filter(|&seed| catch_unwind(|| case(seed)).is_err()).collect();
    assert_eq!(failed, [0; 0], "these seeds fail");
}

/// The first `picks` bytes of a seed say what it is for, and stay.
fn mutated(target: Target, picks: usize, each_round: u64) {
    let seeds = (target.seeds)();
    all(each_round, |seed| {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (picks, bytes) = seeds.choose(&mut rng).unwrap().split_at(picks);
        let input = [picks, &mutate(bytes, &mut rng)].concat();
        let used = allocation_counter::measure(|| (target.run)(&input));
        assert!(used.bytes_max < MOST_BYTES, "{} bytes were held", used.bytes_max);
    });
}

#[test]
fn no_frame_or_message_harms_a_lane() {
    mutated(LANE, 3, 7500);
}

#[test]
fn nothing_on_the_wire_gets_through_a_link() {
    mutated(LINK, 0, 200);
}

#[test]
fn no_changed_attestation_vouches_for_another_batch_and_no_shared_generation_harms_a_reader() {
    mutated(BUNDLE, 0, 5000);
}

#[test]
fn no_plan_harms_the_node_that_reads_it() {
    mutated(PLAN, 0, 3000);
}

#[test]
fn whatever_tables_import_is_written_as_it_was_checked() {
    mutated(TABLES, 0, 3000);
}

#[test]
fn no_master_or_rtu_harms_a_gateway() {
    mutated(IEC104, 0, 5000);
}

#[test]
fn no_changed_piece_makes_another_file_appear() {
    mutated(INBOX, 0, 500);
}

#[test]
fn no_pulse_harms_a_link() {
    mutated(PULSE, 0, 200);
}

#[test]
fn no_bundle_of_offers_harms_a_source() {
    mutated(OFFERS, 0, 200);
}

#[test]
fn no_damaged_file_harms_a_starting_node() {
    mutated(DISK, 1, 700);
}

#[test]
fn no_changed_proof_file_names_another_relay() {
    mutated(PROOF, 0, 2000);
}

#[test]
fn no_topology_file_harms_the_parser_or_the_planner() {
    mutated(TOPOLOGY, 0, 4000);
}

#[test]
fn a_relay_and_a_receiver_that_sign_garbage_break_no_promise() {
    all(15, hostile_mesh);
}

#[test]
fn nor_do_they_get_an_addressed_only_receiver_to_skip_a_batch() {
    all(8, hostile_addressed);
}

#[test]
fn nor_do_they_where_flights_take_turns() {
    all(6, hostile_rota);
}

#[test]
fn nor_where_the_relay_cannot_be_avoided_and_its_child_decodes() {
    assert!(cases(6).map(hostile_cut).sum::<u64>() > 0, "no relay decoded");
}

#[test]
fn a_hostile_relay_gets_no_copier_below_it_named() {
    all(6, hostile_copiers);
}

#[test]
fn a_hostile_relay_gets_no_relay_blamed_for_what_it_sent_ahead() {
    assert!(cases(4).map(hostile_line).sum::<u64>() > 0, "nothing that went ahead was left unsigned");
}

#[test]
fn no_changed_line_of_progress_verifies() {
    mutated(PROGRESS, 0, 2000);
}

#[test]
fn a_changed_file_of_consumers_yields_only_what_a_client_could_have_stored() {
    mutated(CONSUMERS, 0, 20_000);
}

#[test]
fn a_changed_archive_serves_no_false_batch() {
    mutated(ARCHIVE, 2, 500);
}

#[test]
fn no_changed_request_gets_a_new_number_signed_anew() {
    mutated(ENDORSING, 2, 500);
}

#[test]
fn no_changed_message_of_the_way_back_confirms_for_another_receiver() {
    mutated(rankcast_fuzzing::RECEIPTS, 1, 1000);
}

#[test]
fn nothing_in_a_clients_shared_memory_harms_its_node() {
    mutated(rankcast_fuzzing::RING, 0, 2000);
}

#[test]
fn no_changed_segment_question_or_answer_harms_the_history() {
    mutated(rankcast_fuzzing::HISTORY, 1, 500);
}
