//! What a receiver knows first-hand of its uplinks, and cannot prove to others.
//!
//! Wrong packets with no voucher need care. An honest uplink sends them too, if a liar is upstream and the
//! voucher is lost. So it counts only if no burst of loss can explain it. The uplink is then asked for the
//! voucher, and named only for a run of failures.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use rankcast_topology::{Hash, LinkId, PublicKey};
use rankcast_wire::{Identity, Outbox, Time, earliest};

use super::{Arrival, Job, Verdict, asks::Asks, case::Conduct};
use crate::{Intake, Trail, fetch::Want};

/// So many flights in a row of wrong packets, which it would not vouch for, name an uplink.
const RUN: usize = 8;
/// Twenty generations can fit in two flights. So [`RUN`] generations in this many flights are enough, if
/// there is no sign of a liar upstream, and none comes within [`GRACE`].
const SHORT_RUN: usize = 2;
const GRACE: Duration = Duration::from_secs(1);
/// The least time between two verdicts that say the same of an uplink.
const REMINDER: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct Uplink {
    down: bool,
    /// Whether it has ever signed for wrong packets, as one with a liar upstream does.
    tainted: bool,
    run: Run,
    /// The key that it had when it was named.
    named: Option<PublicKey>,
    reminder: Time,
}

/// Wrong packets with no voucher, since the last that had one.
#[derive(Debug, Default)]
struct Run {
    generations: usize,
    /// The flights whose voucher the uplink failed to give.
    flights: BTreeSet<Hash>,
    /// When a short run's grace ends, and its last job.
    grace: Option<(Time, Job)>,
}

#[derive(Debug)]
pub(super) struct Uplinks {
    links: BTreeMap<LinkId, Uplink>,
    /// Each request is for a job with one arrival.
    asks: Asks<Job>,
    /// For the auditor to take.
    pub verdicts: Vec<Verdict>,
}

impl Uplinks {
    pub fn new(identity: &Identity) -> Self {
        Self {
            links: BTreeMap::new(),
            asks: Asks::new(identity.seed("voucher requests")),
            verdicts: Vec::new(),
        }
    }

    /// An outage or a restart explains any silence, so the run starts again.
    pub fn link(&mut self, link: LinkId, up: bool) {
        let uplink = self.links.entry(link).or_default();
        (uplink.down, uplink.run) = (!up, Run::default());
        self.asks.cancel(link);
    }

    /// Takes what an audit found of one arrival. Returns whether the matter is still open.
    pub fn note(&mut self, job: &Job, arrival: &Arrival, conduct: Conduct, out: &mut Outbox) -> bool {
        let Some(link) = arrival.feed.link else { return false };
        let uplink = self.links.entry(link).or_default();
        match conduct {
            Conduct::Blameless => {}
            Conduct::Tainted => (uplink.tainted, uplink.run) = (true, Run::default()),
            Conduct::Unvouched if uplink.named != job.terms.key(arrival.feed.parent) => {
                return self.ask(job, arrival, link, out);
            }
            Conduct::Unvouched | Conduct::False => self.distrust(job, arrival, out.now),
        }
        false
    }

    fn ask(&mut self, job: &Job, arrival: &Arrival, link: LinkId, out: &mut Outbox) -> bool {
        let (header, uplink) = (job.terms.header(), self.links.entry(link).or_default());
        let open = || self.asks.purposes().filter(|asked| asked.arrivals[0].feed.link == Some(link));
        if !arrival.unbroken || uplink.down || open().count() >= RUN {
            return false;
        }
        uplink.run.generations += 1;
        if open().all(|asked| asked.terms.header().hash() != header.hash()) {
            let (stage, slice) = (arrival.feed.parent, arrival.feed.packets.clone());
            let want = Want::Vouchers { header: header.hash(), stage, generation: job.generation, slice };
            let asked = Job { arrivals: vec![arrival.clone()], ..job.clone() };
            self.asks.send(header.stream, vec![link], want, asked, out);
        }
        true
    }

    /// Takes an uplink's vouchers. Returns the job again if one of them is for its packets.
    pub fn answer(&mut self, id: u64, link: LinkId, vouchers: Vec<Bytes>, now: Time) -> Option<Job> {
        let mut job = self.asks.answered(id, link)?;
        // One for other packets proves nothing: the uplink may have emitted the generation twice.
        let vouches = |bytes: &Bytes| {
            let voucher = Trail::new(job.terms.clone()).admit(&job.arrivals[0].feed, bytes).ok();
            let intake = voucher.and_then(|voucher| Intake::new(&voucher, job.generation));
            intake.is_some_and(|mut intake| !intake.add(&job.arrivals[0].packets).contains(&false))
        };
        let Some(voucher) = vouchers.into_iter().take(4).find(vouches) else {
            self.failed(job, now);
            return None;
        };
        self.links.entry(link).or_default().run = Run::default();
        job.arrivals[0].voucher = Some(voucher);
        Some(job)
    }

    pub fn tick(&mut self, liars: &BTreeSet<PublicKey>, now: Time) {
        self.asks.expire(now).into_iter().for_each(|job| self.failed(job, now));
        let over =
            self.links.values_mut().filter_map(|uplink| uplink.run.grace.take_if(|(end, _)| *end <= now));
        for (_, job) in over.collect::<Vec<_>>() {
            let mut earlier = (1..job.arrivals[0].feed.parent).filter_map(|stage| job.terms.key(stage));
            if !earlier.any(|key| liars.contains(&key)) {
                self.distrust(&job, &job.arrivals[0], now);
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let graces = self.links.values().map(|uplink| uplink.run.grace.as_ref().map(|(end, _)| *end));
        earliest(graces.chain([self.asks.deadline()]))
    }

    fn failed(&mut self, job: Job, now: Time) {
        let uplink = job.arrivals[0].feed.link.and_then(|link| self.links.get_mut(&link));
        let Some(Uplink { run, tainted, .. }) = uplink else { return };
        run.flights.insert(job.terms.header().hash());
        if run.flights.len() >= RUN {
            self.distrust(&job, &job.arrivals[0], now);
        } else if !*tainted && run.flights.len() >= SHORT_RUN && run.generations >= RUN {
            run.grace.get_or_insert((now + GRACE, job));
        }
    }

    fn distrust(&mut self, job: &Job, arrival: &Arrival, now: Time) {
        let stage = arrival.feed.parent;
        let Some((link, key)) = arrival.feed.link.zip(job.terms.key(stage)).filter(|_| stage > 0) else {
            return;
        };
        let uplink = self.links.entry(link).or_default();
        uplink.run = Run::default();
        if uplink.named.replace(key) != Some(key) || uplink.reminder <= now {
            uplink.reminder = now + REMINDER;
            self.verdicts.push(Verdict::Distrust { link, key });
        }
    }
}
