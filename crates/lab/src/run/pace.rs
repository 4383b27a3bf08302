//! How slowly time runs in a dilated run. The first host decides that, and the others follow it.

use std::{
    collections::BTreeMap,
    io,
    path::PathBuf,
    str::FromStr,
    sync::{Arc, Mutex, MutexGuard},
    thread::{self, available_parallelism},
    time::Duration,
};

use anyhow::{Result, ensure};
use rankcast_dilation::{LEAD, Timeline, Timers, sleep_in_real_time};

use super::Options;
use crate::{
    records::{Dilated, Micros, SECOND, micros},
    scenario::Scenario,
};

/// The virtual seconds that a thread pays for each second of processor time. A thread of a dilated run finds its caches
/// cold, so it uses more than it would in real time. `scripts/calibrate.py` sets this: see journal/dilated-time.md.
pub const CHARGE: f64 = 0.95;

const MOST_FACTOR: f64 = 100_000.0;
/// The least factor that `auto` picks, and the least that it begins with.
const LEAST_AUTO: (f64, f64) = (4.0, 40.0);
/// A core runs so many idle nodes in real time with ease.
const IDLE_NODES_A_CORE: f64 = 5.0;
/// For a first guess: the seconds that a node spends on a byte and on a flight, and the most flights a second.
const GUESSED: (f64, f64, f64) = (8e-9, 600e-6, 150.0);
/// The load's factor holds from this long before it.
const RUN_UP: Micros = SECOND / 500;
/// With a time to start at, it holds from this long before. Hosts whose clocks differ then change their pace at different
/// moments, and need a few pings to agree again.
const SHARED_RUN_UP: Micros = SECOND / 10;
/// The load takes this long to fill a large mesh, so until then an idle host says nothing.
const FILLING: Micros = SECOND / 20;
/// How often `auto` looks at the timers, in real time, and how many it needs to see.
const GLANCE: Duration = Duration::from_millis(250);
const ENOUGH_TIMERS: u64 = 200;
/// So many of the latest changes are passed to other hosts.
const TOLD: usize = 4;

/// The value of `--dilate`.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub enum Dilate {
    /// The least factor at which the hosts keep up, from moment to moment.
    Auto,
    By(f64),
}

impl FromStr for Dilate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let factor = text.parse().ok().filter(|factor| (1.0..=MOST_FACTOR).contains(factor)).map(Self::By);
        let auto = text.eq_ignore_ascii_case("auto").then_some(Self::Auto);
        factor.or(auto).ok_or_else(|| format!("give a factor from 1 to {MOST_FACTOR}, or auto"))
    }
}

/// From this moment on, by the first host's clock, time has this factor.
pub type Change = (Micros, f64);

pub struct Pace {
    timeline: &'static Timeline,
    /// Where nodes find the timeline.
    pub path: PathBuf,
    /// The factor at the load's start, if this host is to announce that.
    first: Option<f64>,
    /// The factor while nothing is measured.
    idle: f64,
    is_auto: bool,
    /// The real time that other hosts need to hear of a change.
    notice: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    changes: Vec<Change>,
    /// What each other host has last said of its timers.
    others: BTreeMap<usize, Timers>,
    has_ended: bool,
}

impl Pace {
    /// Moves this process to dilated time, if the options ask for it.
    pub fn start(scenario: &Scenario, options: &Options) -> Result<Option<Arc<Self>>> {
        let Some(dilate) = options.dilate else { return Ok(None) };
        ensure!(!scenario.real_links, "--dilate cannot slow a real network; leave out `real_links`");
        let cores = (available_parallelism()?.get() * options.hosts.len().max(1)) as f64;
        let first = match dilate {
            Dilate::By(factor) => factor,
            Dilate::Auto => (2.0 * guessed_cores(scenario) / cores).clamp(LEAST_AUTO.1, MOST_FACTOR),
        };
        let is_alone = options.host.is_none();
        let crowding = if is_alone { scenario.nodes.len() as f64 / IDLE_NODES_A_CORE / cores } else { 1.0 };
        let (idle, charge) = (crowding.clamp(1.0, first), options.charge.unwrap_or(CHARGE));
        ensure!((0.0..=100.0).contains(&charge), "--charge must be from 0 to 100");
        // A host that comes back from a power cut must find the same time as the others, with no word from them.
        let since = options.start.map(|start| Micros::from(start) * SECOND - SHARED_RUN_UP);
        ensure!(since.is_none() || dilate != Dilate::Auto, "with --start, give --dilate a factor");
        let (timeline, path) = Timeline::create(since, if since.is_some() { first } else { idle }, charge)?;
        if options.shared_cores {
            timeline.share_cores(available_parallelism()?.get() as u32);
        }
        rankcast_dilation::join(timeline, None)?;
        Ok(Some(Arc::new(Self {
            timeline,
            path,
            first: (since.is_none() && options.host.unwrap_or(0) == 0).then_some(first),
            idle,
            is_auto: dilate == Dilate::Auto,
            notice: if is_alone { Duration::ZERO } else { 2 * LEAD },
            state: Mutex::default(),
        })))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// The load runs from `zero` by this host's clock.
    pub fn begin(self: &Arc<Self>, zero: Micros, scenario: &Scenario) -> io::Result<()> {
        self.timeline.begin(zero, zero + micros(scenario.duration));
        let Some(first) = self.first else { return Ok(()) };
        self.announce(zero - RUN_UP, first);
        if self.is_auto {
            let pace = Arc::clone(self);
            thread::Builder::new().name("pace".into()).spawn(move || pace.govern(zero, first))?;
        }
        Ok(())
    }

    /// Nothing is left to measure, so time may run as fast as idle nodes allow.
    pub fn end(&self) {
        if !std::mem::replace(&mut self.state().has_ended, true) {
            self.timeline.end();
            self.timeline.change(self.timeline.after(Duration::ZERO), self.idle);
        }
    }

    /// Returns when the change takes effect, unless the run has ended.
    fn announce(&self, at: Micros, factor: f64) -> Option<Micros> {
        let mut state = self.state();
        let at = (!state.has_ended).then(|| self.timeline.change(at, factor))?;
        state.changes.push((at, factor));
        Some(at)
    }

    /// Takes another host's word of its timers, and returns the latest changes for it to follow.
    pub fn hear(&self, host: usize, timers: Timers) -> Vec<Change> {
        let mut state = self.state();
        state.others.insert(host, timers);
        state.changes[state.changes.len().saturating_sub(TOLD)..].to_vec()
    }

    /// Takes up the first host's changes. Its clock is `offset` ahead.
    pub fn follow(&self, changes: &[Change], offset: Micros) {
        let mut state = self.state();
        for &(at, factor) in changes {
            if state.changes.last().is_none_or(|last| last.0 < at) {
                self.timeline.change(at - offset, factor);
                state.changes.push((at, factor));
            }
        }
    }

    pub fn timers(&self) -> Timers {
        self.timeline.timers()
    }

    /// The factor now.
    pub fn factor(&self) -> f64 {
        self.timeline.factor()
    }

    /// How the run has gone so far, on a host where the load runs from `zero`.
    pub fn record(&self, zero: Micros, scenario: &Scenario) -> Dilated {
        let end = self.timeline.after(Duration::ZERO).clamp(zero + 1, zero + micros(scenario.duration));
        let factor = self.timeline.mean_factor(zero, end);
        Dilated { factor, charge: self.timeline.charge(), timers: self.timers() }
    }

    /// Keeps the factor as low as the slowest host allows.
    fn govern(&self, zero: Micros, mut factor: f64) {
        let (mut since, mut seen) = (zero, BTreeMap::<usize, Timers>::new());
        loop {
            sleep_in_real_time(GLANCE);
            let (now, mut all) = (self.timeline.after(Duration::ZERO), self.state().others.clone());
            all.insert(0, self.timers());
            if now < since {
                seen = all;
                continue;
            }
            let steps = all.iter().filter_map(|(&host, &total)| {
                let before = seen.entry(host).or_default();
                (total.fired.saturating_sub(before.fired) >= ENOUGH_TIMERS)
                    .then(|| step(std::mem::replace(before, total), total))
            });
            let step = steps.reduce(f64::max).filter(|&step| step > 1.0 || now > zero + FILLING);
            let next = (factor * step.unwrap_or(1.0)).clamp(LEAST_AUTO.0, MOST_FACTOR);
            if next != factor {
                let Some(at) = self.announce(self.timeline.after(self.notice), next) else { return };
                (since, factor) = (at, next);
            }
        }
    }
}

/// By how much to change the factor, for a host whose timers have gone from one total to another.
fn step(before: Timers, total: Timers) -> f64 {
    let share = |count: fn(Timers) -> u64| {
        count(total).saturating_sub(count(before)) as f64 / (total.fired - before.fired) as f64
    };
    match (share(|it| it.tardy), share(|it| it.late)) {
        (_, late) if late > 5.0 * Dilated::MOST_LATE => 2.0,
        (_, late) if late > Dilated::MOST_LATE / 2.0 => 1.3,
        (tardy, _) if tardy > 0.03 => 1.1,
        // A run that is half-way to being void speeds up only where that is no risk at all.
        (0.0, _) => 0.9,
        (tardy, _) if tardy < 0.01 && Dilated::late_share(total) < Dilated::MOST_LATE / 2.0 => 0.9,
        _ => 1.0,
    }
}

/// Roughly the cores that the scenario's peak load would need in real time.
fn guessed_cores(scenario: &Scenario) -> f64 {
    let each = scenario.streams.iter().map(|stream| {
        let rate = stream.traffic.rates.iter().copied().fold(0.0, f64::max);
        rate * stream.traffic.mean_size() * GUESSED.0 + rate.min(GUESSED.2) * GUESSED.1
    });
    each.sum::<f64>() * scenario.nodes.len() as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_slows_before_a_run_is_void_and_speeds_up_only_while_it_is_far_from_that() {
        let after = |before: Timers, tardy, late| {
            step(
                before,
                Timers { fired: before.fired + 1000, tardy: before.tardy + tardy, late: before.late + late },
            )
        };
        let (calm, strained) = (Timers::default(), Timers { fired: 9000, tardy: 90, late: 90 });
        assert!(after(calm, 5, 0) < 1.0 && after(strained, 0, 0) < 1.0);
        assert_eq!([after(calm, 20, 0), after(strained, 5, 0)], [1.0; 2]);
        assert!([after(calm, 40, 0), after(calm, 6, 6)].iter().all(|&step| step > 1.0));
    }

    #[test]
    fn the_flag_takes_a_factor_or_a_word() {
        let read = ["Auto", "2.5", "0.5", "nan", "fast"].map(|text| text.parse().ok());
        assert_eq!(read, [Some(Dilate::Auto), Some(Dilate::By(2.5)), None, None, None]);
    }
}
