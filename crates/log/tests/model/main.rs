//! Exhaustive searches of the log's rules. A request may reach a keeper at any later time or never, and a source may
//! act on replies of any age. Each source claims once, maybe the same epoch as another.
//!
//! Each scope keeps every promise under all the rules, and for each rule there is a scope that breaks one without it.

mod rules;
mod state;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{
    rules::{
        Protocol, Rule,
        Step::{self, Change, Finish, Proceed},
    },
    state::{
        Charter, Disk, ERA, Entry, Keeper, Lead, Log, Loss, Promise, Role, Roll, Run, Seats, Source, State,
    },
};

const PROMISES: &str = "every promise holds";

/// What may happen in a search.
#[derive(Clone, Copy)]
struct Scope {
    keepers: usize,
    /// How many of them have seats at the start. With none, no log has begun.
    seats: usize,
    sources: usize,
    /// How often keepers restart or are restored.
    restarts: u8,
    /// How often writers change the seats.
    changes: u8,
    orders: usize,
    /// Keepers copy from each other, and get parts of a writer's log.
    copies: bool,
    polls: bool,
    takeovers: bool,
    snapshots: bool,
    /// Operators may delete one keeper.
    deletes: bool,
    protocol: Protocol,
    /// Steps that are taken before the search begins, where it would otherwise take minutes.
    after: &'static [Step],
}

const PLAIN: Scope = Scope {
    keepers: 3,
    seats: 3,
    sources: 2,
    restarts: 0,
    changes: 0,
    orders: 0,
    copies: false,
    polls: false,
    takeovers: false,
    snapshots: false,
    deletes: false,
    protocol: Protocol { without: None, marks: false, listed: 3 },
    after: &[],
};

/// Five keepers are listed, and three have seats.
const FIVE: Scope = Scope { keepers: 5, protocol: Protocol { listed: 5, ..PLAIN.protocol }, ..PLAIN };

impl Scope {
    /// The sets of keepers that a charter or an order may seat.
    fn masks(&self) -> impl Iterator<Item = u8> {
        (0u8..1 << self.keepers).filter(|mask| {
            (self.protocol.listed / 2 + 1..=self.protocol.listed).contains(&(mask.count_ones() as u8))
        })
    }

    fn source_steps(&self, state: &State, s: usize, steps: &mut Vec<Step>) {
        let (keepers, source) = (0..self.keepers, &state.sources[s]);
        // A source that has heard of no charter can do no more than one that has heard of any.
        let informed =
            keepers.clone().filter(|&k| self.seats == 0 || !state.keepers[k].disk.log.0.is_empty());
        match &source.role {
            Role::Idle if self.polls => steps.extend(informed.map(|k| Step::Poll { s, k })),
            Role::Idle if self.takeovers && source.takeover.is_none() => {
                steps.extend(keepers.map(|k| Step::Call { s, k }))
            }
            Role::Idle => {
                let counts = if self.seats == 0 { 1 } else { 2 }..=s as u8 + 1;
                let epochs = (0..=state.orders.len() as u8)
                    .flat_map(|era| counts.clone().map(move |it| era * ERA + it));
                steps.extend(
                    epochs.flat_map(|epoch| informed.clone().map(move |k| Step::Claim { s, k, epoch })),
                );
            }
            role => {
                let leads = matches!(role, Role::Leading(_));
                let shorts = 0..=usize::from(self.copies && leads);
                steps.extend(
                    shorts.flat_map(|short| keepers.clone().map(move |k| Step::Deliver { s, k, short })),
                );
                steps.extend([Step::Proceed(s), Step::Finish(s)]);
                steps.extend(
                    self.masks()
                        .filter(|_| leads && state.changes < self.changes)
                        .map(|mask| Step::Change { s, mask }),
                );
                steps.extend(keepers.filter(|&k| state.keepers[k].doubts).map(|k| Step::Vouch { s, k }));
            }
        }
    }

    fn keeper_steps(&self, state: &State, k: usize, steps: &mut Vec<Step>) {
        let (keeper, may_restart) = (&state.keepers[k], state.restarts < self.restarts);
        steps.extend(
            (0..self.keepers).filter(|&from| self.copies && from != k).map(|from| Step::Copy { k, from }),
        );
        steps.extend(
            (self.deletes && state.keepers.iter().all(|it| !it.is_deleted)).then_some(Step::Delete(k)),
        );
        if !self.snapshots {
            let old = (1..=keeper.disk.log.0.len() as u8).map(Loss::After);
            let losses = [Loss::Nothing, Loss::Disk].into_iter().chain(old);
            steps.extend(losses.filter(|_| may_restart).map(|loss| Step::Restart { k, loss }));
        } else if keeper.snapshot.is_some() {
            steps.push(Step::Lapse(k));
            steps.extend(may_restart.then_some(Step::Restore(k)));
            steps.extend(keeper.doubts.then_some(Step::Restart { k, loss: Loss::Nothing }));
        } else if may_restart && state.keepers.iter().all(|other| other.snapshot.is_none()) {
            steps.extend([false, true].map(|lists_others| Step::Snapshot { k, lists_others }));
        }
    }
}

impl Model for Scope {
    type State = State;
    type Action = Step;

    /// The first source leads, and has one entry on its way.
    fn init_states(&self) -> Vec<State> {
        let (keepers, sources) =
            (vec![Keeper::default(); self.keepers], vec![Source::default(); self.sources]);
        let mut state = State { keepers, sources, ..State::default() };
        if self.seats > 0 {
            let seats = Seats::by_majority(std::array::from_fn(|k| (k < self.seats).then(Run::default)));
            let entry = Entry { epoch: 1, by: 0, charter: Charter { seats, leaving: None } };
            let disk = Disk { fence: 1, log: Log(vec![entry]), marked: self.protocol.marks.into() };
            state.keepers[..self.seats].iter_mut().for_each(|keeper| keeper.disk = disk.clone());
            let lead = Lead { log: Log(vec![entry; 2]), opening: 1, committed: 1, ..Lead::default() };
            let roll = Roll { charter: entry.charter, runs: seats.runs, ..Roll::default() };
            state.sources[0] = Source { epoch: 1, roll, role: Role::Leading(lead), takeover: None };
            state.committed[0] = disk.log;
        }
        vec![
            self.after
                .iter()
                .fold(state, |state, &step| self.protocol.step(&state, step).expect("the rules allow it")),
        ]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        (0..self.sources).for_each(|s| self.source_steps(state, s, steps));
        (0..self.keepers).for_each(|k| self.keeper_steps(state, k, steps));
        steps.extend(
            self.masks().filter(|_| state.orders.len() < self.orders).map(|mask| Step::Order { mask }),
        );
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        self.protocol.step(state, step).filter(|next| next != state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROMISES, |_, state: &State| state.broken.is_none())]
    }
}

/// The promise that a search breaks, and how.
fn search(scope: Scope) -> Option<(Promise, Vec<Step>)> {
    let threads = std::env::var("MODEL_THREADS").map_or(1, |threads| threads.parse().unwrap());
    let checker = scope.checker().threads(threads).finish_when(HasDiscoveries::Any).spawn_dfs().join();
    println!("{:?}: {} states", scope.protocol.without, checker.unique_state_count());
    let path = checker.discovery(PROMISES)?;
    Some((path.last_state().broken?, path.into_actions()))
}

/// Checks that a scope keeps every promise, and breaks this one without any of these rules.
fn needs(scope: Scope, promise: Promise, rules: &[Rule]) {
    assert_eq!(search(scope), None);
    for &rule in rules {
        let protocol = Protocol { without: Some(rule), ..scope.protocol };
        assert_eq!(search(Scope { protocol, ..scope }).map(|(broken, _)| broken), Some(promise), "{rule:?}");
    }
}

const fn claim(s: usize, epoch: u8) -> Step {
    Step::Claim { s, k: 0, epoch }
}

const fn to(s: usize, k: usize) -> Step {
    Step::Deliver { s, k, short: 0 }
}

const fn put_back(k: usize, len: u8) -> Step {
    Step::Restart { k, loss: Loss::After(len) }
}

#[test]
fn rival_sources_need_promises_fences_and_the_better_log() {
    let scope = Scope { sources: 3, copies: true, ..PLAIN };
    needs(scope, Promise::OneContent, &[Rule::OnePromise, Rule::Fence, Rule::BetterLog]);
}

#[test]
fn an_earlier_epochs_entry_is_committed_only_with_the_opening() {
    // One keeper has the first writer's entry, and another the second writer's opening. A third continues the entry.
    #[rustfmt::skip]
    const AFTER: &[Step] = &[
        to(0, 0),
        claim(1, 2), to(1, 1), to(1, 2), Proceed(1), to(1, 2),
        claim(2, 3), to(2, 0), to(2, 1), Proceed(2), claim(3, 4),
    ];
    needs(Scope { sources: 4, copies: true, after: AFTER, ..PLAIN }, Promise::OneContent, &[Rule::OwnEpoch]);
}

#[test]
fn a_log_begins_only_with_every_keeper_empty() {
    needs(Scope { seats: 0, restarts: 1, ..PLAIN }, Promise::OneContent, &[Rule::AllEmpty]);
}

#[test]
fn restarted_keepers_vote_only_all_together() {
    needs(Scope { restarts: 2, ..PLAIN }, Promise::OneContent, &[Rule::SeatedRuns, Rule::FewNewDisks]);
}

#[test]
fn restarted_keepers_vote_only_in_runs_that_were_heard_of_before_the_claim() {
    // The first writer is fenced unawares, and one keeper forgets that.
    #[rustfmt::skip]
    const AFTER: &[Step] = &[
        to(0, 2),
        claim(1, 2), to(1, 0), put_back(0, 1), to(1, 1), Proceed(1), to(1, 1), to(1, 2), Proceed(1),
    ];
    needs(Scope { restarts: 2, changes: 1, after: AFTER, ..PLAIN }, Promise::OneContent, &[Rule::RollOfRuns]);
}

#[test]
fn restarted_keepers_vote_only_for_seats_that_were_heard_of_before_the_claim() {
    // Two keepers in turn promise and forget it, and the first is seated again between.
    #[rustfmt::skip]
    const AFTER: &[Step] = &[
        claim(1, 2), to(1, 0), put_back(0, 1),
        Change { s: 0, mask: 0b111 }, to(0, 1), to(0, 2), Proceed(0), Finish(0), to(0, 1), to(0, 2), Proceed(0),
        to(1, 1), put_back(1, 4),
    ];
    needs(
        Scope { restarts: 2, changes: 2, after: AFTER, ..PLAIN },
        Promise::OneContent,
        &[Rule::RollOfSeats],
    );
}

#[test]
fn a_deleted_keeper_counts_as_a_lost_disk() {
    needs(Scope { restarts: 2, deletes: true, ..PLAIN }, Promise::OneContent, &[Rule::DeletedAreLost]);
}

#[test]
fn an_acknowledged_entry_can_be_served_only_thanks_to_marks() {
    let protocol = Protocol { marks: true, ..PLAIN.protocol };
    needs(Scope { restarts: 1, protocol, ..PLAIN }, Promise::Served, &[Rule::Marks]);
}

#[test]
fn a_restarted_keeper_is_seated_or_unseated_safely() {
    assert_eq!(search(Scope { restarts: 1, changes: 1, ..PLAIN }), None);
}

#[test]
fn seats_move_only_by_settled_joint_charters() {
    let rules = [Rule::Joint, Rule::Settled, Rule::BestCharter];
    needs(Scope { keepers: 4, changes: 1, ..PLAIN }, Promise::OneContent, &rules);
}

#[test]
fn a_spare_has_no_vote() {
    needs(Scope { keepers: 4, ..PLAIN }, Promise::OneContent, &[Rule::OnlySeats]);
}

#[test]
fn three_keepers_grow_to_five_only_if_the_quorum_grows_with_the_seats() {
    needs(Scope { changes: 1, ..FIVE }, Promise::OneContent, &[Rule::NeedGrows, Rule::Joint]);
}

#[test]
fn five_keepers_shrink_to_three_only_by_a_joint_charter() {
    needs(Scope { keepers: 5, seats: 5, changes: 1, ..PLAIN }, Promise::OneContent, &[Rule::Joint]);
}

#[test]
fn an_order_that_names_a_spare_keeps_what_the_other_keepers_that_it_names_have() {
    needs(Scope { keepers: 4, orders: 1, ..PLAIN }, Promise::Kept, &[Rule::AllNamed]);
}

#[test]
fn an_order_that_names_three_of_five_keepers_needs_all_three_for_a_commit() {
    const AFTER: &[Step] = &[Step::Order { mask: 0b11100 }];
    needs(Scope { seats: 5, orders: 1, after: AFTER, ..FIVE }, Promise::Copies, &[Rule::ListedMajority]);
}

#[test]
fn an_order_keeps_what_any_named_keeper_has() {
    needs(Scope { restarts: 1, orders: 1, ..PLAIN }, Promise::Kept, &[Rule::AllNamed]);
}

#[test]
fn an_order_is_carried_out_only_once() {
    #[rustfmt::skip]
    const AFTER: &[Step] = &[
        Step::Order { mask: 0b011 },
        claim(1, ERA + 2), to(1, 0), to(1, 1), Proceed(1), to(1, 0), to(1, 1), Proceed(1),
    ];
    needs(
        Scope { sources: 3, restarts: 2, orders: 1, after: AFTER, ..PLAIN },
        Promise::OneContent,
        &[Rule::NamedRuns],
    );
}

#[test]
fn a_fresh_head_needs_a_quorum_of_the_best_answers_charter() {
    needs(Scope { keepers: 4, changes: 1, polls: true, ..PLAIN }, Promise::FreshHead, &[Rule::PollQuorum]);
}

#[test]
fn a_takeover_must_name_the_opening_that_it_replaces() {
    needs(Scope { sources: 3, takeovers: true, ..PLAIN }, Promise::LastTakeoverWins, &[Rule::NamedOpening]);
}

#[test]
fn a_restored_keeper_votes_again_only_on_the_word_of_all_who_could_know_better() {
    let rules = [Rule::Lease, Rule::Doubt, Rule::InLease, Rule::SourcesWord, Rule::Confirmed, Rule::CaughtUp];
    needs(Scope { sources: 3, restarts: 1, snapshots: true, ..PLAIN }, Promise::OneContent, &rules);
}

#[test]
#[ignore = "takes minutes"]
fn every_promise_holds_in_wider_scopes() {
    for scope in [
        Scope { restarts: 2, changes: 2, ..PLAIN },
        Scope { keepers: 4, changes: 2, ..PLAIN },
        Scope { restarts: 2, changes: 1, deletes: true, ..PLAIN },
        Scope { sources: 3, restarts: 1, orders: 1, ..PLAIN },
        Scope { sources: 3, restarts: 1, takeovers: true, ..PLAIN },
        Scope { seats: 5, restarts: 2, ..FIVE },
        Scope { restarts: 1, changes: 1, ..FIVE },
        Scope { restarts: 2, changes: 1, polls: true, ..PLAIN },
        Scope { restarts: 2, changes: 1, snapshots: true, ..PLAIN },
    ] {
        assert_eq!(search(scope), None);
    }
}
