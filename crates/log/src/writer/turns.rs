//! Fair queueing among publishers, as FQ-CoDel (RFC 8290) has it among flows.
//!
//! Each publisher's requests keep their order. Publishers take turns, and one that has had no turn in this round goes
//! first. So a lone command waits for no job, however many there are.
//!
//! A turn is one batch of the declared length, as admission counts both batches and bytes. A shorter one takes a whole turn,
//! and the publisher of a longer one sits out the turns that it has overdrawn.
//!
//! Jobs of small batches pool their turns, and use them in runs. Only batches of about one age share a flight, so two
//! backlogs that alternated would need a flight for each batch.

use std::collections::{BTreeMap, VecDeque};

/// A publisher with so many requests waiting is not sending them one by one.
const JOB: usize = 8;

/// A request that waits.
pub trait Waiting {
    /// What it takes of the queue's room.
    fn weight(&self) -> usize;
    /// Its length.
    fn bytes(&self) -> usize;
    /// Whether it uses up its publisher's turn.
    fn is_batch(&self) -> bool;
    /// Whether it is a batch of which a generation holds many.
    fn is_small(&self) -> bool;
}

struct Flow<T> {
    requests: VecDeque<T>,
    weight: usize,
    /// The bytes by which its batches have overdrawn their turns.
    deficit: usize,
    /// How many requests had been taken when it began, or last used a pooled turn. The earliest gets the next run.
    since: usize,
}

/// Every publisher in `flows` is in just one of the two lists. An empty flow keeps its place in `old` until its turn,
/// or a publisher that waits for each outcome would always be new.
pub struct Turns<T> {
    flows: BTreeMap<String, Flow<T>>,
    new: VecDeque<String>,
    old: VecDeque<String>,
    len: usize,
    /// How many requests have been taken, and how many had been when each of the latest jobs last had a backlog.
    /// A job whose window is on its way has none for a moment.
    taken: usize,
    jobs: BTreeMap<String, usize>,
    /// The job that uses the pooled turns, and how many are left of its run.
    run: (String, usize),
    pub longest_run: usize,
    /// The bytes of a turn.
    pub quantum: usize,
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self {
            flows: BTreeMap::new(),
            new: VecDeque::new(),
            old: VecDeque::new(),
            len: 0,
            taken: 0,
            jobs: BTreeMap::new(),
            run: Default::default(),
            longest_run: 1,
            quantum: 1,
        }
    }
}

impl<T: Waiting> Turns<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// The publishers that have requests waiting.
    pub fn publishers(&self) -> impl Iterator<Item = &str> {
        self.flows.iter().filter(|(_, flow)| !flow.requests.is_empty()).map(|(publisher, _)| &publisher[..])
    }

    pub fn push(&mut self, publisher: &str, request: T) {
        if !self.flows.contains_key(publisher) {
            self.flows.insert(
                publisher.into(),
                Flow { requests: VecDeque::new(), weight: 0, deficit: 0, since: self.taken },
            );
            self.new.push_back(publisher.into());
        }
        let flow = self.flows.get_mut(publisher).expect("it was just added");
        flow.weight += request.weight();
        flow.requests.push_back(request);
        self.len += 1;
        if flow.requests.len() == JOB {
            let since = self.taken.saturating_sub(self.memory());
            self.jobs.retain(|_, &mut then| then >= since);
            self.jobs.insert(publisher.into(), self.taken);
        }
    }

    /// The request whose turn it is, and whether it goes ahead of other publishers' that came before it.
    pub fn next(&mut self) -> Option<(&T, bool)> {
        while let Some(idle) = self.new.pop_front_if(|publisher| self.flows[publisher].requests.is_empty()) {
            self.flows.remove(&idle);
        }
        if self.new.is_empty() {
            self.advance_round();
        }
        let flow = &self.flows[self.new.front().or(self.old.front())?];
        Some((&flow.requests[0], !self.new.is_empty() && flow.requests.len() < self.len))
    }

    /// Moves on to a publisher that has a request and no turn to sit out.
    fn advance_round(&mut self) {
        let mut passed = 0;
        while let Some(flow) = self.old.front().and_then(|publisher| self.flows.get_mut(publisher)) {
            if flow.deficit >= self.quantum {
                flow.deficit -= self.quantum;
                self.old.rotate_left(1);
                passed += 1;
            } else if flow.requests.is_empty() {
                self.old.pop_front().and_then(|idle| self.flows.remove(&idle));
            } else {
                return;
            }
            // The rounds that everybody would sit out pass at once.
            if passed >= self.old.len() {
                let rounds = self.flows.values().map(|flow| flow.deficit / self.quantum).min().unwrap_or(0);
                self.flows.values_mut().for_each(|flow| flow.deficit -= rounds * self.quantum);
                passed = 0;
            }
        }
    }

    /// Takes that request.
    pub fn pop(&mut self) -> Option<T> {
        self.next()?;
        let is_pooled = self.new.is_empty() && self.pool_turn().is_some();
        let list = if self.new.is_empty() { &mut self.old } else { &mut self.new };
        let flow = self.flows.get_mut(if is_pooled { &self.run.0 } else { list.front()? })?;
        self.taken += 1;
        if is_pooled {
            flow.since = self.taken;
        }
        let request = flow.requests.pop_front()?;
        (flow.weight, self.len) = (flow.weight - request.weight(), self.len - 1);
        if request.is_batch() {
            let (publisher, overdrawn) = (list.pop_front()?, request.bytes().saturating_sub(self.quantum));
            self.flows.get_mut(&publisher)?.deficit += overdrawn;
            self.run.1 = self.run.1.saturating_sub(if is_pooled { overdrawn / self.quantum } else { 0 });
            self.old.push_back(publisher);
        }
        Some(request)
    }

    /// Gives the present turn to the run, if it is a small job's.
    fn pool_turn(&mut self) -> Option<()> {
        self.old.front().filter(|publisher| self.is_small_job(publisher))?;
        if self.run.1 == 0 || !self.is_small_job(&self.run.0) {
            let jobs = self.flows.iter().filter(|(publisher, _)| self.is_small_job(publisher));
            let (publisher, flow) = jobs.min_by_key(|(_, flow)| flow.since)?;
            self.run = (publisher.clone(), self.longest_run.clamp(1, flow.requests.len()));
        }
        self.run.1 -= 1;
        Some(())
    }

    fn is_small_job(&self, publisher: &str) -> bool {
        let was_lately = || self.jobs.get(publisher).is_some_and(|then| self.taken - then < self.memory());
        self.flows.get(publisher).is_some_and(|Flow { requests, .. }| {
            requests.front().is_some_and(T::is_small) && (requests.len() >= JOB || was_lately())
        })
    }

    /// For how many requests a job is remembered: some runs, which is longer than a commit takes.
    fn memory(&self) -> usize {
        4 * self.longest_run
    }

    /// Takes the last request of the publisher that holds the most room.
    pub fn shed(&mut self) -> Option<T> {
        let flow = self.flows.values_mut().max_by_key(|flow| flow.weight)?;
        let request = flow.requests.pop_back()?;
        (flow.weight, self.len) = (flow.weight - request.weight(), self.len - 1);
        Some(request)
    }

    /// Takes from the start of each publisher's requests those that are `overdue`.
    pub fn take_while(&mut self, overdue: impl Fn(&T) -> bool) -> Vec<T> {
        let mut taken = Vec::new();
        for flow in self.flows.values_mut() {
            while let Some(request) = flow.requests.pop_front_if(|request| overdue(request)) {
                flow.weight -= request.weight();
                taken.push(request);
            }
        }
        self.len -= taken.len();
        self.taken += taken.len();
        // A source that stands by takes no turns, and must not gather idle publishers.
        self.flows.retain(|_, flow| !flow.requests.is_empty());
        [&mut self.new, &mut self.old]
            .into_iter()
            .for_each(|list| list.retain(|it| self.flows.contains_key(it)));
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A question, if it ends in a question mark.
    impl Waiting for &str {
        fn weight(&self) -> usize {
            1
        }

        /// Ten turns' worth, if it starts with a capital.
        fn bytes(&self) -> usize {
            if self.starts_with(char::is_uppercase) { 10 } else { 1 }
        }

        fn is_batch(&self) -> bool {
            !self.ends_with('?')
        }

        fn is_small(&self) -> bool {
            self.is_batch() && self.bytes() == 1
        }
    }

    fn push(turns: &mut Turns<&'static str>, requests: &'static str) {
        requests.split(' ').for_each(|request| turns.push(&request[..1], request));
    }

    fn pop(turns: &mut Turns<&'static str>, count: usize) -> String {
        Vec::from_iter((0..count).map_while(|_| turns.pop())).join(" ")
    }

    #[test]
    fn jobs_alternate_and_a_newcomers_question_and_batch_go_first() {
        let turns = &mut Turns::default();
        push(turns, "a1 a2 a3 a4 b1 b2 b3");
        assert_eq!(pop(turns, 3), "a1 b1 a2");
        push(turns, "c?");
        assert_eq!(pop(turns, 2), "c? b2");
        push(turns, "c1");
        assert_eq!(turns.next(), Some((&"c1", true)));
        assert_eq!(pop(turns, 1), "c1");
        // It has had its turn in this round.
        push(turns, "c2");
        assert_eq!(pop(turns, 9), "a3 b3 c2 a4");
        assert!(turns.len() == 0 && turns.flows.is_empty());
    }

    #[test]
    fn jobs_of_small_batches_go_in_runs_and_no_other_publisher_waits_for_those() {
        let turns = &mut Turns { longest_run: 4, ..Turns::default() };
        (0..100).for_each(|_| push(turns, "a b"));
        assert_eq!(pop(turns, 11), "a b a a a a b b b b a");
        push(turns, "c c");
        assert_eq!(pop(turns, 6), "c a a c a b");
    }

    #[test]
    fn a_long_job_owes_a_new_one_nothing_for_the_short_ones_that_have_gone() {
        let turns = &mut Turns { longest_run: 100, ..Turns::default() };
        for _ in 0..100 {
            (0..300).for_each(|_| push(turns, "a"));
            (0..12).for_each(|_| push(turns, "d"));
            pop(turns, 250);
        }
        (0..500).for_each(|_| push(turns, "b"));
        let share = pop(turns, 500).matches('a').count();
        assert!((199..=301).contains(&share), "{share}");
    }

    #[test]
    fn a_large_batch_takes_as_many_turns_as_its_bytes_even_if_its_publisher_waits_for_each() {
        let turns = &mut Turns::default();
        (0..100).for_each(|_| push(turns, "A b"));
        assert_eq!(pop(turns, 66).matches('A').count(), 6);
        let turns = &mut Turns::default();
        (0..100).for_each(|_| push(turns, "b"));
        push(turns, "A");
        let mut large = 0;
        for _ in 0..66 {
            if turns.pop() == Some("A") {
                large += 1;
                push(turns, "A");
            }
        }
        assert_eq!(large, 6);
        // Nobody sits out a turn that no other wants.
        push(turns, "A A");
        assert_eq!(pop(turns, 99).matches('A').count(), 3);
    }

    #[test]
    fn room_is_taken_from_the_end_of_the_longest_queue() {
        let turns = &mut Turns::default();
        push(turns, "a1 a2 a3 b1");
        assert_eq!(turns.shed(), Some("a3"));
        assert_eq!(turns.take_while(|request| request.ends_with('1')), ["a1", "b1"]);
        assert_eq!((turns.flows.len(), pop(turns, 9)), (1, "a2".into()));
    }
}
