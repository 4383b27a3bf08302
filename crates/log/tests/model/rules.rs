//! The protocol, a step at a time. The rules have the numbers that docs/log.md gives them, and the code cites.

use std::array::from_fn;

use crate::state::{
    Charter, Disk, ERA, Each, Entry, Keeper, Lead, Log, Loss, Promise, Role, Roll, Run, Seats, Snapshot,
    Source, State, Takeover, count,
};

/// A part of the protocol that a search can leave out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// R1: a joint charter needs a quorum of each list.
    Joint,
    /// R3: a spare, or a keeper that is only listed, has no vote.
    OnlySeats,
    /// Joiners raise `need` as they get seats.
    NeedGrows,
    /// An era needs a majority of the listed keepers, however few its order names.
    ListedMajority,
    /// R2, R3: a seat votes only in its seated run.
    SeatedRuns,
    /// R4a: when every seat answers, fewer than `need` may have another disk.
    FewNewDisks,
    /// R4a: a deleted keeper need not answer, and counts as one of those.
    DeletedAreLost,
    /// R4b: they answer in the very runs that the asker had heard of.
    RollOfRuns,
    /// R4c: the asker had heard of these very seats.
    RollOfSeats,
    /// R5: a keeper promises each epoch once.
    OnePromise,
    /// R5: it refuses the entries of an epoch below its fence.
    Fence,
    /// R5: the promises must be a quorum of the best log's charter, and not of the one that the claimant knew.
    BestCharter,
    /// R6: a keeper's copy counts only once it holds the writer's opening.
    OwnEpoch,
    /// R6: an entry is acknowledged only when a quorum has synced a mark for it.
    Marks,
    /// R7: the opening and the previous charter are committed before the next charter.
    Settled,
    /// R8: a log begins only if every keeper is empty.
    AllEmpty,
    /// R9: an order needs a promise from every keeper that it names.
    AllNamed,
    /// R9: those promises come from the runs that it names.
    NamedRuns,
    /// R10: a keeper refuses a takeover once it holds a later opening than the one that is replaced.
    NamedOpening,
    /// R11: a keeper trades its log only for a better one.
    BetterLog,
    /// R12: a poll's answers are a quorum of the best answer's charter.
    PollQuorum,
    /// R13: within a mark's lease, a keeper promises only the runs of sources that the mark listed.
    Lease,
    /// R14: a keeper whose clock is behind does not vote until the writer has vouched for it.
    Doubt,
    /// R15a: the writer vouches only within the lease of the last mark that the keeper remembers.
    InLease,
    /// R15b: every source that the mark listed has said that it has claimed no later epoch.
    SourcesWord,
    /// R15c: seats that make a quorum with the keeper have confirmed the writer's epoch.
    Confirmed,
    /// R15d: the keeper holds the writer's whole log.
    CaughtUp,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A source hears keeper `k`'s charter and everybody's runs, and claims an epoch.
    Claim {
        s: usize,
        k: usize,
        epoch: u8,
    },
    /// It hears the same, and polls.
    Poll {
        s: usize,
        k: usize,
    },
    /// An operator calls for a takeover at a source, which knows of the last opening that keeper `k` holds.
    Call {
        s: usize,
        k: usize,
    },
    /// A source's request reaches a keeper, without its last `short` entries. The source may act on the reply at any later time.
    Deliver {
        s: usize,
        k: usize,
        short: usize,
    },
    /// A source acts on the replies that it has.
    Proceed(usize),
    /// A writer appends a joint charter, towards the present runs of the keepers in `mask`.
    Change {
        s: usize,
        mask: u8,
    },
    /// It appends the charter that ends a joint one.
    Finish(usize),
    /// A keeper copies another's log.
    Copy {
        k: usize,
        from: usize,
    },
    Restart {
        k: usize,
        loss: Loss,
    },
    /// Operators delete a keeper from the topology.
    Delete(usize),
    /// Operators name the present runs of the keepers in `mask`. A source may learn of that at any later time.
    Order {
        mask: u8,
    },
    /// A keeper takes a mark of its fence's writer, and its machine is copied.
    Snapshot {
        k: usize,
        lists_others: bool,
    },
    /// That mark's lease runs out.
    Lapse(usize),
    /// The machine is put back to the copy.
    Restore(usize),
    Vouch {
        s: usize,
        k: usize,
    },
}

/// The rules, but for one.
#[derive(Clone, Copy, Default)]
pub struct Protocol {
    pub without: Option<Rule>,
    /// Whether marks are part of the search. They multiply its states, and bear on no other promise.
    pub marks: bool,
    /// How many keepers the topology lists.
    pub listed: u8,
}

fn runs_of<T>(said: &Each<(Run, T)>) -> Each<Run> {
    from_fn(|k| said[k].as_ref().map(|(run, _)| *run))
}

fn best(said: &Each<(Run, Log)>) -> Option<&Log> {
    said.iter().flatten().map(|(_, log)| log).max_by_key(|log| log.tip())
}

fn present_runs(state: &State, mask: u8) -> Each<Run> {
    from_fn(|k| state.keepers.get(k).filter(|_| mask >> k & 1 == 1).map(|keeper| keeper.run))
}

fn roll(state: &State, k: usize) -> Roll {
    Roll {
        charter: state.keepers[k].disk.log.charter().unwrap_or_default(),
        runs: present_runs(state, u8::MAX),
        deleted: from_fn(|k| state.keepers.get(k).is_some_and(|keeper| keeper.is_deleted)),
    }
}

impl Protocol {
    /// Whether a rule's condition holds, or the rule is left out.
    fn meets(&self, rule: Rule, holds: bool) -> bool {
        holds || self.without == Some(rule)
    }

    /// R3 and R4.
    fn is_quorum_of(&self, seats: &Seats, roll: &Roll, said: &Each<Run>) -> bool {
        let answers = || (0..said.len()).filter_map(|k| Some((k, seats.runs[k]?, said[k]?)));
        let is_seated =
            |seat: Run, run: Run| seat.disk == run.disk && self.meets(Rule::SeatedRuns, seat == run);
        let deleted = (0..said.len())
            .filter(|&k| seats.runs[k].is_some() && roll.deleted[k] && said[k].is_none())
            .count();
        let new_disks = answers().filter(|(_, seat, run)| seat.disk != run.disk).count()
            + if self.without == Some(Rule::DeletedAreLost) { 0 } else { deleted };
        let spares = if self.without == Some(Rule::OnlySeats) {
            usize::from(count(said)) - answers().count()
        } else {
            0
        };
        answers().filter(|&(_, seat, run)| is_seated(seat, run)).count() + spares >= seats.need()
            || (answers().count() + deleted == seats.runs.iter().flatten().count()
                && answers().count() >= seats.need()
                && self.meets(Rule::FewNewDisks, new_disks < seats.need())
                && self.meets(Rule::RollOfRuns, answers().all(|(k, _, run)| roll.runs[k] == Some(run)))
                && self.meets(
                    Rule::RollOfSeats,
                    [Some(roll.charter.seats), roll.charter.leaving].contains(&Some(*seats)),
                ))
    }

    /// R1.
    fn is_quorum(&self, charter: &Charter, roll: &Roll, said: &Each<Run>) -> bool {
        self.is_quorum_of(&charter.seats, roll, said)
            && self
                .meets(Rule::Joint, charter.leaving.is_none_or(|seats| self.is_quorum_of(&seats, roll, said)))
    }

    /// The state after a step, if the rules allow it.
    pub fn step(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Claim { s, k, epoch } => {
                let role = Role::Claiming { promises: Each::default() };
                state.sources[s] = Source { epoch, roll: roll(before, k), role, ..before.sources[s].clone() };
            }
            Step::Poll { s, k } => {
                let role = Role::Polling { owed: state.committed[0].0.len(), answers: Each::default() };
                state.sources[s] = Source { roll: roll(before, k), role, ..Source::default() };
            }
            Step::Call { s, k } => {
                let turn = state.sources.iter().filter(|source| source.takeover.is_some()).count();
                state.sources[s].takeover =
                    Some(Takeover { replaces: state.keepers[k].disk.log.epoch(), turn });
            }
            Step::Deliver { s, k, short } => self.deliver(&mut state, s, k, short)?,
            Step::Proceed(s) => match &before.sources[s].role {
                Role::Idle => return None,
                Role::Polling { owed, answers } => {
                    let (best, roll) = (best(answers)?, &before.sources[s].roll);
                    let charter =
                        if self.without == Some(Rule::PollQuorum) { roll.charter } else { best.charter()? };
                    let is_stale = !best.0.starts_with(&before.committed[0].0[..*owed]);
                    (is_stale && self.is_quorum(&charter, roll, &runs_of(answers))).then_some(())?;
                    state.broken = Some(Promise::FreshHead);
                }
                Role::Claiming { promises } => {
                    let lead = self.open(before, s, promises)?;
                    let order =
                        (lead.log.epoch() / ERA).checked_sub(1).map(|at| &before.orders[usize::from(at)]);
                    if order.is_some_and(|(_, held)| !lead.log.0.starts_with(&held.0)) {
                        state.broken = Some(Promise::Kept);
                    }
                    state.sources[s].role = Role::Leading(lead);
                }
                Role::Leading(_) => self.commit(&mut state, s)?,
            },
            Step::Change { s, mask } => {
                let runs = present_runs(before, mask);
                state.changes += 1;
                self.amend(&mut state, s, |now| {
                    let kept = now.seats.need.min(self.listed / 2 + 1);
                    let need = if self.without == Some(Rule::NeedGrows) {
                        kept
                    } else {
                        kept.max(count(&runs) / 2 + 1)
                    };
                    let seats = Seats { runs, need };
                    (now.leaving.is_none() && now.seats != seats && count(&runs) >= need)
                        .then_some(Charter { seats, leaving: Some(now.seats) })
                })?;
            }
            Step::Finish(s) => {
                self.amend(&mut state, s, |now| now.leaving.map(|_| Charter { leaving: None, ..now }))?
            }
            Step::Copy { k, from } => {
                let (theirs, disk) = (&before.keepers[from].disk.log, &mut state.keepers[k].disk);
                self.meets(Rule::BetterLog, theirs.tip() > disk.log.tip()).then_some(())?;
                disk.log.take(&theirs.0);
                disk.fence = disk.fence.max(theirs.epoch());
            }
            Step::Restart { k, loss } => restart(&mut state, k, loss)?,
            Step::Delete(k) => {
                state.keepers[k].is_deleted = true;
                is_within_the_fault_model(&state).then_some(())?;
            }
            Step::Order { mask } => {
                let (seats, committed) = (
                    Seats::by_majority(present_runs(before, mask)),
                    &before.committed[before.orders.len()].0,
                );
                let named = before.keepers.iter().zip(seats.runs).filter(|(_, seat)| seat.is_some());
                let held = named
                    .map(|(it, _)| it.disk.log.0.iter().zip(committed).take_while(|(a, b)| a == b).count());
                state.orders.push((seats, Log(committed[..held.max()?].to_vec())));
            }
            Step::Snapshot { k, lists_others } => {
                let keeper = &mut state.keepers[k];
                keeper.snapshot = Some(Snapshot { disk: keeper.disk.clone(), lists_others, is_leased: true });
            }
            Step::Lapse(k) => state.keepers[k].snapshot.as_mut()?.is_leased = false,
            Step::Restore(k) => {
                let keeper = &mut state.keepers[k];
                keeper.disk = keeper.snapshot.as_ref()?.disk.clone();
                (keeper.doubts, keeper.loss) = (self.without != Some(Rule::Doubt), Loss::After(0));
                state.restarts += 1;
                is_within_the_fault_model(&state).then_some(())?;
            }
            Step::Vouch { s, k } => self.vouch(&mut state, s, k)?,
        }
        Some(state)
    }

    fn deliver(&self, state: &mut State, s: usize, k: usize, short: usize) -> Option<()> {
        let (Source { epoch, role, takeover, .. }, keeper) = (&mut state.sources[s], &mut state.keepers[k]);
        let disk = &mut keeper.disk;
        match role {
            _ if keeper.doubts => return None,
            Role::Idle => return None,
            Role::Polling { answers, .. } => {
                answers[k] = Some((keeper.run, disk.log.clone()));
                return Some(());
            }
            Role::Claiming { promises } => {
                let is_unlisted = keeper.snapshot.as_ref().is_some_and(|it| it.is_leased && !it.lists_others);
                let yields = *epoch >= disk.fence
                    && self.meets(Rule::OnePromise, *epoch > disk.fence)
                    && self
                        .meets(Rule::NamedOpening, takeover.is_none_or(|it| disk.log.epoch() <= it.replaces))
                    && self.meets(Rule::Lease, !is_unlisted);
                promises[k] = Some(yields.then(|| (keeper.run, disk.log.clone()))?);
            }
            Role::Leading(Lead { log, opening, committed, acks }) => {
                self.meets(Rule::Fence, *epoch >= disk.fence).then_some(())?;
                let len = log.0.len().checked_sub(short)?;
                disk.log.take(&log.0[..len]);
                let marked = if self.marks { len.min(*committed) } else { 0 };
                disk.marked = disk.marked.max(marked);
                if self.meets(Rule::OwnEpoch, len >= *opening) {
                    acks[k] = Some((keeper.run, len, marked));
                }
            }
        }
        disk.fence = disk.fence.max(*epoch);
        Some(())
    }

    /// R5, R8 and R9.
    fn open(&self, state: &State, s: usize, promises: &Each<(Run, Log)>) -> Option<Lead> {
        let (Source { epoch, roll, .. }, said) = (&state.sources[s], runs_of(promises));
        let (mut log, era) = (best(promises)?.clone(), usize::from(epoch / ERA));
        let charter = match log.charter().filter(|_| usize::from(log.epoch() / ERA) == era) {
            Some(charter) => {
                let judge = if self.without == Some(Rule::BestCharter) { roll.charter } else { charter };
                self.is_quorum(&judge, roll, &said).then_some(charter)?
            }
            None => {
                let first = Seats::by_majority(from_fn(|k| roll.runs[k].filter(|_| k < 3)));
                let (named, rule) = if era == 0 {
                    (first, Rule::AllEmpty)
                } else {
                    (state.orders[era - 1].0, Rule::AllNamed)
                };
                let agrees = |k: usize, run: &Run| {
                    era == 0 || self.meets(Rule::NamedRuns, named.runs[k] == Some(*run))
                };
                let heard: Each<Run> = from_fn(|k| named.runs[k].and(said[k]).filter(|run| agrees(k, run)));
                let all = count(&named.runs);
                (count(&heard) >= named.need && self.meets(rule, count(&heard) == all)).then_some(())?;
                let of = if self.without == Some(Rule::ListedMajority) { all } else { all.max(self.listed) };
                Charter {
                    seats: Seats { runs: from_fn(|k| heard[k].or(named.runs[k])), need: of / 2 + 1 },
                    leaving: None,
                }
            }
        };
        log.0.push(Entry { epoch: *epoch, by: s as u8, charter });
        Some(Lead { opening: log.0.len(), log, ..Lead::default() })
    }

    /// R6.
    fn commit(&self, state: &mut State, s: usize) -> Option<()> {
        let Source { roll, role: Role::Leading(lead), takeover, epoch } = &mut state.sources[s] else {
            return None;
        };
        let (charter, takeover) = (lead.log.charter()?, *takeover);
        let reaches = |len: usize, of: fn(&(Run, usize, usize)) -> usize| {
            self.is_quorum(
                &charter,
                roll,
                &lead.acks.map(|ack| ack.filter(|it| of(it) >= len).map(|it| it.0)),
            )
        };
        lead.committed =
            (1..=lead.log.0.len()).rev().find(|&len| reaches(len, |it| it.1))?.max(lead.committed);
        let (sent, known) = (&lead.log.0[..lead.committed], &mut state.committed[usize::from(*epoch / ERA)]);
        if !sent.starts_with(&known.0) && !known.0.starts_with(sent) {
            state.broken = Some(Promise::OneContent);
        }
        let holders = lead.acks.map(|ack| ack.filter(|it| it.1 >= sent.len()));
        if *epoch >= ERA && count(&holders) <= self.listed / 2 {
            state.broken = Some(Promise::Copies);
        }
        let is_news = sent.len() > known.0.len();
        let overridden = known.0.last().filter(|_| is_news).map(|entry| usize::from(entry.by));
        known.take(sent);
        if self.marks && self.meets(Rule::Marks, reaches(sent.len(), |it| it.2)) {
            let serves = |disk: &Disk| disk.log.0.starts_with(sent) && disk.marked >= sent.len();
            let copies = state.keepers.iter().filter(|it| serves(&it.disk) || it.loss != Loss::Nothing);
            state.broken =
                state.broken.or((copies.count() < charter.seats.need()).then_some(Promise::Served));
        }
        // Keepers that a committed charter seats have made up for what they lost.
        if charter.leaving.is_none() && sent.last().is_some_and(|entry| entry.charter == charter) {
            let seated = state.keepers.iter_mut().zip(charter.seats.runs);
            let whole =
                seated.filter(|(keeper, seat)| *seat == Some(keeper.run) && keeper.snapshot.is_none());
            whole.for_each(|(keeper, _)| keeper.loss = Loss::Nothing);
        }
        let theirs = overridden.and_then(|other| state.sources[other].takeover);
        if takeover.zip(theirs).is_some_and(|(ours, theirs)| ours.turn < theirs.turn) {
            state.broken = Some(Promise::LastTakeoverWins);
        }
        Some(())
    }

    /// R7.
    fn amend(
        &self,
        state: &mut State,
        s: usize,
        change: impl FnOnce(Charter) -> Option<Charter>,
    ) -> Option<()> {
        let Source { epoch, role: Role::Leading(lead), .. } = &mut state.sources[s] else { return None };
        let now = lead.log.charter()?;
        let is_settled = lead.committed >= lead.opening && lead.log.0[lead.committed - 1].charter == now;
        self.meets(Rule::Settled, is_settled).then_some(())?;
        lead.log.0.push(Entry { epoch: *epoch, by: s as u8, charter: change(now)? });
        Some(())
    }

    /// R15. The answers that it rests on are all given after the restore, and a later one could only refuse.
    fn vouch(&self, state: &mut State, s: usize, k: usize) -> Option<()> {
        let Source { epoch, roll, role: Role::Leading(lead), .. } = &state.sources[s] else { return None };
        let snapshot = state.keepers[k].snapshot.as_ref().filter(|it| it.disk.fence == *epoch)?;
        let is_unrivalled = !snapshot.lists_others || state.sources.iter().all(|other| other.epoch <= *epoch);
        let confirms =
            from_fn(|peer| state.keepers.get(peer).filter(|it| it.disk.fence == *epoch).map(|it| it.run));
        let vouches = self.meets(Rule::InLease, snapshot.is_leased)
            && self.meets(Rule::SourcesWord, is_unrivalled)
            && self.meets(Rule::Confirmed, self.is_quorum(&lead.log.charter()?, roll, &confirms));
        let keeper = vouches.then_some(&mut state.keepers[k])?;
        if self.without != Some(Rule::CaughtUp) {
            keeper.disk.log.take(&lead.log.0);
        }
        (keeper.doubts, keeper.snapshot, keeper.loss) = (false, None, Loss::Nothing);
        Some(())
    }
}

/// R2.
fn restart(state: &mut State, k: usize, loss: Loss) -> Option<()> {
    let keeper = &mut state.keepers[k];
    (keeper.run.id, keeper.doubts, keeper.snapshot) = (keeper.run.id + 1, false, None);
    match loss {
        Loss::Nothing => {}
        Loss::Disk => (keeper.run.disk, keeper.disk) = (keeper.run.id, Disk::default()),
        Loss::After(len) => {
            let log = Log(keeper.disk.log.0.get(..len.into())?.to_vec());
            keeper.disk = Disk { fence: log.epoch(), marked: keeper.disk.marked.min(len.into()), log };
        }
    }
    if loss != Loss::Nothing && !matches!(keeper.loss, Loss::After(_)) {
        keeper.loss = if loss == Loss::Disk { loss } else { Loss::After(0) };
    }
    state.restarts += 1;
    is_within_the_fault_model(state).then_some(())
}

/// All disks but one may be emptied or deleted. One that has gone back unseen must be the only loss that is yet to be made up for.
fn is_within_the_fault_model(state: &State) -> bool {
    let loss = |keeper: &Keeper| {
        if keeper.is_deleted && keeper.loss == Loss::Nothing { Loss::Disk } else { keeper.loss }
    };
    let losses = || state.keepers.iter().map(loss).filter(|&loss| loss != Loss::Nothing);
    losses().count() <= 1 || (losses().all(|loss| loss == Loss::Disk) && losses().count() < 3)
}
