//! The runtime's own alarms. Each comes with a test of whether its cause lasts, and is raised again while it does.

use std::collections::{BTreeMap, btree_map::Entry};

use rankcast_wire::{Event, REMIND, Time};

/// Whether an alarm's cause lasts, going by the node `N`. Worker 0 asks, so it must not wait for a disk.
pub(crate) type Lasts<N> = Box<dyn Fn(&N) -> bool + Send>;

pub(crate) struct Alarm<N> {
    pub(crate) kind: &'static str,
    /// What tells it from others of its kind.
    pub(crate) subject: String,
    pub(crate) detail: String,
    pub(crate) lasts: Lasts<N>,
}

impl<N> Alarm<N> {
    fn event(&self) -> Event {
        Event::Alarm { kind: self.kind.into(), detail: self.detail.clone() }
    }
}

/// Those that were told within [`REMIND`], with when.
pub(crate) struct Alarms<N>(BTreeMap<(&'static str, String), (Alarm<N>, Time)>);

impl<N> Alarms<N> {
    pub(crate) fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// Returns what to tell operators, unless they were told lately.
    pub(crate) fn raise(&mut self, alarm: Alarm<N>, now: Time) -> Option<Event> {
        match self.0.entry((alarm.kind, alarm.subject.clone())) {
            Entry::Vacant(entry) => Some(entry.insert((alarm, now)).0.event()),
            Entry::Occupied(entry) => {
                entry.into_mut().0 = alarm;
                None
            }
        }
    }

    /// Returns those that are due again, and forgets those whose cause has ended.
    pub(crate) fn due(&mut self, node: &N, now: Time) -> Vec<Event> {
        let due = Vec::from_iter(self.0.extract_if(.., |_, (_, told)| now.since(*told) >= REMIND));
        let lasting = due.into_iter().map(|(_, (alarm, _))| alarm).filter(|alarm| (alarm.lasts)(node));
        lasting.filter_map(|alarm| self.raise(alarm, now)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alarm_is_told_every_five_minutes_until_its_cause_ends() {
        let lasts = |minute: &u64| *minute < 17;
        let alarm = || Alarm { kind: "disk", subject: "".into(), detail: "".into(), lasts: Box::new(lasts) };
        let (mut alarms, at) = (Alarms::new(), |minute: u64| Time(minute * 60_000_000));
        assert!(alarms.raise(alarm(), at(0)).is_some() && alarms.raise(alarm(), at(1)).is_none());
        let told = (1..40).filter(|minute| !alarms.due(minute, at(*minute)).is_empty());
        assert_eq!(Vec::from_iter(told), [5, 10, 15]);
        assert!(alarms.raise(alarm(), at(40)).is_some());
    }
}
