use rankcast_topology::{Badge, DeploymentId, NodeId, StreamId};

use super::{Passage::*, *};
use crate::heads::Question;

/// The history up to `next` on a branch, if each batch has a flight of its own.
fn at(branch: u64, next: Seq) -> History {
    branch << 40 | next
}

fn own(accounts: &mut Accounts, branch: u64, seq: Seq) {
    let marks = RangeMap::from_iter([(seq..seq + 1, Mark::Own)]);
    accounts.seen(seq..seq + 1, [at(branch, seq), at(branch, seq + 1)], &marks);
}

fn counted(accounts: &mut Accounts, branch: u64, seqs: Range<Seq>, count: u64) {
    accounts.counted(seqs.clone(), [at(branch, seqs.start), at(branch, seqs.end)], count);
}

/// Denies all of `seqs` but `own`.
fn denial(seqs: Range<Seq>, own: Seq, [follows, reaches_branch]: [Option<Branch>; 2]) -> Denial {
    Denial {
        deployment: DeploymentId([0; 16]),
        stream: StreamId(0),
        signer: NodeId(0),
        question: Question { badge: Badge([0; 8]), first: seqs.start, end: seqs.end },
        runs: vec![seqs.start..own, own + 1..seqs.end],
        end: seqs.end,
        follows,
        history: 0,
        reaches: 0,
        reaches_branch,
    }
}

fn pass(accounts: &Accounts, branch: u64, next: Seq) -> Passage {
    accounts.pass((next, at(branch, next)), Seq::MAX)
}

#[test]
fn counts_pass_nothing_until_every_own_batch_has_been_seen() {
    let accounts = &mut Accounts::default();
    own(accounts, 1, 30);
    counted(accounts, 1, 10..40, 2);
    assert_eq!([10, 31].map(|next| pass(accounts, 1, next)), [Barred, Barred]);
    own(accounts, 1, 20);
    let passed = [10, 20, 21, 31].map(|next| pass(accounts, 1, next));
    assert_eq!(passed, [To(20, at(1, 20)), Barred, To(30, at(1, 30)), To(40, at(1, 40))]);
}

#[test]
fn counts_that_begin_past_a_position_leave_a_hole() {
    let accounts = &mut Accounts::default();
    counted(accounts, 1, 10..20, 0);
    counted(accounts, 1, 21..40, 0);
    assert_eq!(pass(accounts, 1, 15), To(20, at(1, 20)));
    assert_eq!(Vec::from_iter(accounts.unpassed(15..45)), [(20..21, false), (40..45, false)]);
}

#[test]
fn numbers_that_must_all_be_its_own_need_no_denial() {
    let accounts = &mut Accounts::default();
    counted(accounts, 1, 10..20, 0);
    counted(accounts, 1, 10..22, 2);
    assert_eq!(Vec::from_iter(accounts.unpassed(10..22)), [(20..22, true)]);
}

#[test]
fn a_position_from_another_history_passes_nothing() {
    let accounts = &mut Accounts::default();
    counted(accounts, 1, 10..20, 0);
    assert_eq!([10, 15].map(|next| pass(accounts, 2, next)), [Forked, Forked]);
    assert_eq!(accounts.pass((10, at(1, 99)), Seq::MAX), Forked);
    assert_eq!(accounts.pass((15, 0), Seq::MAX), To(20, at(1, 20)));
}

#[test]
fn two_histories_of_one_branch_are_a_fork() {
    let accounts = &mut Accounts::default();
    counted(accounts, 1, 10..20, 0);
    counted(accounts, 1, 20..30, 0);
    assert_eq!(accounts.fork, None);
    accounts.counted(20..40, [at(1, 99), at(1, 40)], 0);
    assert_eq!(accounts.fork, Some(20));
}

#[test]
fn batches_of_one_history_never_meet_the_counts_of_another() {
    let accounts = &mut Accounts::default();
    own(accounts, 1, 15);
    accounts.counted(10..20, [at(1, 10), at(2, 20)], 1);
    assert_eq!(pass(accounts, 1, 10), Barred);
}

#[test]
fn a_denial_of_one_history_leads_to_no_batch_of_another() {
    let accounts = &mut Accounts::default();
    accounts.denial(&denial(10..30, 20, [Some(1), Some(2)]));
    assert_eq!(Vec::from_iter(accounts.unpassed(10..30)), [(20..21, true)]);
    own(accounts, 3, 20);
    assert_eq!(pass(accounts, 1, 10), Barred);
    accounts.denial(&denial(10..30, 20, [Some(1), Some(3)]));
    assert_eq!(pass(accounts, 1, 10), To(20, at(3, 20)));
}

#[test]
fn a_denial_that_lacks_a_branch_leaves_batches_to_be_seen() {
    let unpassed = |branches| {
        let mut accounts = Accounts::default();
        accounts.denial(&denial(10..99, 20, branches));
        Vec::from_iter(accounts.unpassed(10..99))
    };
    assert_eq!(unpassed([None, Some(1)]), [(10..11, true), (20..21, true)]);
    assert_eq!(unpassed([Some(1), None]), [(10..74, true), (74..99, false)]);
}

#[test]
fn its_memory_is_bounded_and_keeps_the_latest() {
    let accounts = &mut Accounts::default();
    for seq in (10..50_000).step_by(10) {
        own(accounts, 1, seq);
        counted(accounts, 1, seq - 9..seq + 1, 1);
        counted(accounts, 1, seq - 9..seq + 1, 2);
        accounts.prune();
        assert_eq!(pass(accounts, 1, seq - 9), To(seq, at(1, seq)));
    }
    assert!(accounts.marks.len().max(accounts.histories.len()) <= MAX_RUNS);
    assert!(accounts.unmet.len() <= MAX_UNMET);
}
